# An appender's sound ORC and Avro files get 403

**Found by** a model, testing the fix of [BR62](BR62-appender-claims-a-stream.md), which brought it in. No release has it.

**How it showed.** Under the grant `append`, Spark's inserts into a table with `write.orc.compression-codec=lzo` got 403, with either client:
the file "is missing or is not plain Parquet, ORC or Avro". The other codecs landed.
An Avro file got the same 403 if its sync marker ended in `PAR1`, or in `ORC` and one more byte. The marker is random, so that is one file in 17 million. The test chose it.

**Cause.** An appender's file must have a footer that the catalog can read. `OrcFooter` lacked one of the five codecs that Iceberg writes.
`Footers` took a file for Avro only if its last bytes looked like neither other format.

**Fix.** `OrcFooter` reads LZO, through a library that the ledger already used. A file whose end gives no footer is tried as Avro.

**Test.** `AppendersFilesTest.anAppenderAddsOrcOfEveryCodec` and `anAppenderAddsAvroWhoseSyncMarkerEndsLikeAnotherFormat`.

**Cost.** One more read of a file that is missing or has a damaged footer.
