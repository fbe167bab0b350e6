# Never worse than a plain catalog

The checks on commits were written against Iceberg's Java library and PyIceberg. Testers, all models, then ran ClickHouse, DuckDB, Paimon and icebird beside
Iceberg's JDBC catalog. Here one of them read wrongly, one could not read a table any more, and four were refused for ever. The rule since then:
what a real writer does on a plain catalog, leaving a table that Java reads rightly, lands here too, and what another reader would trip on is put right.

## Times

DuckDB goes back to an older metadata file while `last-updated-ms` lies after the start of its transaction. That field followed main's log, which followed
a writer's clock for up to 15 s, and the catalog's own snapshots followed such a parent for up to 5 minutes. So one fast clock hid everybody's later commits.

| Option | Verdict |
| --- | --- |
| Date only `last-updated-ms` by the catalog | Mends DuckDB's default. A read as of now, by the log or by snapshots' times, still misses commits |
| Also stop following a fast parent | A plain catalog's behaviour. Children are dated before their parent, which was an earlier bug here |
| Date the fast snapshot itself by the catalog | Chosen. Times rise, the log agrees with the snapshots, and the rule for following a writer is gone |

`last-updated-ms` no longer follows the log at all, since a burst of commits within a millisecond pushes the log up to 2 s ahead. Readers allow it to trail
by a minute. Only a registered table whose logs are further ahead than that stays dated in the future.

## A rebased snapshot's schema

ClickHouse reads a data file with the schema of the snapshot that added it, and fails on a field id which that schema lacks. It decodes bounds by the same
schema. A rebase gave the snapshot the current schema, as Java's own retry does, so one append across a dropped column broke every SELECT.

Always keeping the writer's schema was the first idea. Time travel to that snapshot would then hide a new column of the rows that had landed before it. So the
current schema is taken if it only adds columns, and otherwise the writer's. The append endpoint follows the same rule, with its `schema-id`.

## Statistics

PyIceberg loads no table that lists a blob of an unknown type, so such statistics got 400, and Presto and Hive could not analyze a table.

| Option | Verdict |
| --- | --- |
| List them all | A plain catalog's behaviour. One ANALYZE locks every Python job out |
| Leave them out of replies to PyIceberg only | Best for Hive. Not built: replies are joined from compressed pieces that all clients share, and a replay is the metadata file itself |
| List only the Puffin spec's types | Chosen. By their sources, Presto reads the file's footer and loses nothing, while Hive looks for its type in the list, and plans without column statistics |
