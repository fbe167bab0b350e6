# A Flink sink with Waybill's client failed when a column became required

- **Found by** a model, running real Flink across such a change.
- **Showed:** the sink failed once, though it wrote no nulls. A restart healed it, and the stock client's commit landed.
- **Cause:** `RebaseRules.requireSchema` judged nullability by the schema's id, before `NewFileTypes` could read the files. The first guess was that this was all. But an upsert is stopped earlier, by the same judgement in the client's `ColumnTypes`.
- **Fix:** the catalog leaves nulls to the files' footers wherever it checks data files. The client passes a column in which each of its data files counts no null.
- **Not chosen:** dropping the client's check, which is the only one with `check-data-files=false`.
- **Left:** the one failure remains for a row delta whose files have no counts for the column, for a transaction, and with `check-data-files=false`.
- **Test:** `RequiredColumnsTest.ourClientsValueLandsAcrossTheChangeAndItsNullDoesNot`, which does what a sink's committer does. Real Flink was not run again.
