# A sink without nulls was stuck once its column became required

- **Found by** the tester `v2-rows`, a model, as it checked [the fix for required columns](write-across-a-required-column.md).
- **Showed:** a real Flink sink wrote texts of 5,000 characters to Parquet, and their column was made required. Its next commit got 400, and so did each restore until the column was optional again. With Avro, any value did that.
- **Cause:** Parquet's Java writer leaves out a chunk's statistics, count of nulls included, if its bounds take over 4 KB. A missing count rules no null out.
- **Fix:** for a chunk without a count, `PageIndexes` reads the counts in its column index.
- **Not chosen:** the manifest's count. A table's metrics mode can turn it off, and each of the two ways to commit would have to decode it.
- **Test:** `RequiredColumnsTest.longTextsAreJudgedByTheirPagesCounts` failed before. It also has a long text beside a null refused.
- **Cost:** one to three more requests to storage when such a file's footer is read.
- **Fix, for Avro,** which has no counts: if a file's header leaves a doubt, `AvroNulls` passes over all of its rows. That is slow for a large file, so a node does four at a time, before the table's lock.
  A job that has restarted writes the column as required, and only its headers are read.
- **Tests, for Avro:** `aStaleAvroFileLandsIfItHasValues` failed before. `aLargeAvroFileIsJudgedToItsLastRow` has a null in the last block.
