# Odd requests, judged by two libraries

**Problem.** The rules on definitions and properties came from reading Iceberg's source. Nothing showed that they were enough,
and they had already refused a value that Trino sends.

**Test.** `OddRequestsTest` changes one field of a sound request until the catalog takes it. Then Iceberg's Java library and
PyIceberg load the table, plan a scan and append a real Parquet file. `MangledRequestsTest` stays: it tries every field,
in one process, while this one samples, since a round costs about 0.2 s.

**Found in the first 400 rounds.** No 5xx, and these ways to spoil a table:

| Accepted | Effect |
| --- | --- |
| A partition field with id 0, 1 or 3 | It clashes with a manifest's own field, and Java cannot write a manifest |
| An empty hex bound on a `long` | Every scan that filters on the column fails |
| Words in the bloom filter's properties, or in PyIceberg's row group limit | No Parquet file can be written |
| A relative `write.data.path` | Writers put files in their working directory |
| A registered version 2 table with `timestamp_ns`; a registered view that keeps -1 versions | No append; no replace |

After the fixes, 1,000 rounds passed.

**Not refused.** PyIceberg cannot load a table whose statistics have a blob type that it does not know. The spec allows any
type, so a refusal would stop a legal writer to spare a reader. It was refused for one release, and [now lands](other-writers.md#statistics) without listing that blob.

**Registering.** It was judged as a creation, which shut out tables that work elsewhere: one that began in version 1 and
used a partition field's id twice, or one with `history.expire.max-snapshot-age-ms=90 days`. A commit can correct a property, but only
once the table is in. Judging no property at all would admit tables that nobody can append to. So registering judges
only what scans and appends read.
