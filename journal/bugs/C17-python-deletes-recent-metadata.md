# A Python commit deleted metadata files that were seconds old

- **Found by** the tester `t-clients`, a model.
- **Showed:** with `delete-after-commit`, beside a writer on the append endpoint.
- **Cause:** the metadata log starts again after a version with no file, and PyIceberg deletes what has left it.
- **Fix:** our catalog class deletes none. The catalog does.
- **Test:** `test_a_commit_deletes_no_metadata_file_that_the_table_keeps`.
- **Cost:** none.
- **Later:** such a table [gets a file for every version](KW6-metadata-log-starts-again.md), which stops stock PyIceberg too.
