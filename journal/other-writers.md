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
That let an old schema misread its parent's rows, and [the rule is narrower now](bugs/BR1-overtaken-append-keeps-old-schema.md).

## Statistics

PyIceberg loads no table that lists a blob of an unknown type, so such statistics got 400, and Presto and Hive could not analyze a table.

| Option | Verdict |
| --- | --- |
| List them all | A plain catalog's behaviour. One ANALYZE locks every Python job out |
| Leave them out of replies to PyIceberg only | Best for Hive. Not built: replies are joined from compressed pieces that all clients share, and a replay is the metadata file itself |
| List only the Puffin spec's types | Chosen. By their sources, Presto reads the file's footer and loses nothing, while Hive looks for its type in the list, and plans without column statistics |

## Manifests without field ids

ClickHouse 26.7 writes none, and each of an INSERT's 100 tries got 400. Java reads such a file by its fields' names, and PyIceberg cannot read it.

| Option | Verdict |
| --- | --- |
| Take it as it is | A plain catalog's behaviour, and PyIceberg can no longer scan the table |
| Write its entries anew, as a merge does | Cannot carry deleted entries or another snapshot's manifest, and decodes every statistic |
| Copy its blocks under a header with ids | Chosen. Ids are not part of the encoding, so this suits any manifest, in fixed memory |

Ids go by the spec's names. A partition's fields go by name and otherwise by position, which is how PyIceberg finds them. A field that the spec does not know
gets a spare id, so that every reader skips it. The same view lets the catalog merge such manifests of a registered table. The catalog used to
take `data_sequence_number` for `sequence_number` in a file without ids. Java does not, so that is gone.

## Snapshots without a parent, or with an unknown one

Paimon 1.3 names no parent. An append like that got 409, because it could also be a first insert that lost a race and was sent again under a fresh assertion.

Taking it as the start of a new history would have made every commit read and check all of the table's files, and forget the branch's runs. Instead it gets the head
that it asserts as its parent. The ordinary check then tells the two apart: Paimon's list has all of the head's files, and the loser's does not.

An overwrite without a parent still starts a new history, as was documented. That costs a check of all its files, and it gets 409 if its list has a manifest that the
catalog wrote. The differential test found that case, but Paimon builds on metadata of its own, and we know no writer that sends it.

Later Paimon names a parent, and when it makes its table anew that parent is one which the table never had. A table's first snapshot may now do so, and list older
manifests. In a table with a history it is still a 409, since the parent may have expired, and its files may be on their way out.

## Counts that are left out

A list that drops files without entries for them was taken only if the summary counted them all. Icebird's compaction counts only the data files.

Our first idea was to trust `total-delete-files=0`. It proves nothing: a stale list's totals agree with that list too. And Java leaves out a count of zero, so a stale
Java compaction that misses a new delete file has just icebird's summary. The list tells them apart, since a retry needs a new sequence number, and a kept list has the old one.
So an uncounted delete file may go if the list was written for this snapshot, and none of the remaining data is old enough for it, or the file that it names has gone.
The last condition came from 2 of the differential test's first 400 seeds. Data files still need an entry or a count, unless a summary without counts leaves none at all.

An entry that deletes a file now counts whichever snapshot it names. By its source, DuckDB 1.5 keeps the adder's id when it replaces a deletion vector.

The same review found a wrong answer. The catalog made a rebuilt snapshot's totals from the writer's counts, so one without counts left `total-records` too low.
The counts now come from the manifests.

## Every refusal that the last release added, judged again

These are the checks between 27a0e44 and 6335daf. We ran ClickHouse 26.7 with INSERT, DELETE, UPDATE and changes of columns, on formats 1 to 3 and with identity, bucket
and day partitions. We published the files of Paimon 1.3.1 through Iceberg's REST client, in the steps that its committer's source takes. We read the relevant parts of
DuckDB, icebird, iceberg-rust, iceberg-go, PyIceberg, Presto and Hive. DuckDB's extension could not be installed, so it was not run. Trino and StarRocks commit through
the Java library, which the other tests cover.

| Check | Who would meet it | Verdict |
| --- | --- | --- |
| Statistics of an unknown type | Presto, Hive | **Lands now** |
| A position delete file in format 3 | ClickHouse: all 99 tries of a DELETE got 400. | Kept, as below |
| More partition fields than the listed spec has | Paimon, which lists everything under spec 0, and gives its own spec another number | **Lands now** for data files and vectors. Other delete files would reach the wrong rows |
| Files lost without a count | Icebird, DuckDB | **Lands now,** as above |
| A delete file in format 1, or a vector in format 2 | StarRocks, by a report of its own bug | Kept: the format has no place for them |
| A field id twice, or a type that is not the spec's | None found | Kept: readers disagree about such a file |
| `?` or `#` in a location | Iceberg-rust before it encoded partition paths | Kept: Java reads another object |
| An empty file; a manifest that names no path; one that reads in two ways | None found | Kept: no reader is sure to get the rows |
| A sequence number past the snapshot's | None found. ClickHouse and DuckDB state their snapshot's own | Kept: later deletes would miss the file |
| A file live twice, or live though deleted | None found | Kept: rows double |
| A parent's file marked as added | None found | Kept: it escapes its deletes, and the check passes a table without any |
| A step that rewrites rows after a needed delete file was dropped | Java, in a transaction that raced | Kept: a plain catalog brings deleted rows back |
| A snapshot id that others name as their parent | None found. Paimon reuses ids only in a new table | Kept: history would be a cycle |
| A dropped column's id given again | PyIceberg and iceberg-rust, but only after a race | Kept: the new column would show the old one's values. Another try wins |
| Choosing a schema or spec that has been removed | Any, after a race | Kept: a plain catalog refuses too |
| Removing a schema or spec in use; a ref on partitions of a changed type | Java's REPLACE TABLE | Kept: Java then fails to scan |
| Half of a surrogate pair; a body that is not JSON | None | Kept |
| Over 1,000 parents in one commit, and the limits on runs | None | Kept |
| A `key-id` on a list that is not encrypted; confined writers; overwritten manifests; a namespace outside the warehouse | None that keeps to its grant | Kept: they are access control |
| A doubtful removal of a branch; expiry in a transaction; repeated runs and files; missing files at a register or an undrop | Any | Not a matter of a request's shape. They have journal entries of their own |

Position deletes in format 3 are the one case in which our two rules disagree: a plain catalog takes them, and the table spec forbids adding them. Commit 337afab3 lets them land
unless a deletion vector may hide them from readers. With it ClickHouse's DELETE and UPDATE worked, and ClickHouse and PyIceberg read the right rows. We took it back, because
accepting what the format forbids had been a bug of its own, whose check we had promised to keep. ClickHouse can delete in format 2.

## The differential test

`OtherWritersDifferentialTest` lets Iceberg's library prepare random commits, gives them another writer's habits (`ForeignWriter`), and applies each both to the catalog and to
Iceberg's builder of metadata. It runs in one process. A seed takes about 0.6 s on a busy machine, so 48 run by default, and `-Dseeds=N` runs more.
