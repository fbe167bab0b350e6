# Merge-on-read where a table gets upserts

## The problem

On default settings, stock Spark ran `UPDATE ... WHERE k = 2` while Flink upserted key 1 of the same file. Both succeeded, and key 1 had [two rows](bugs/update-beside-an-upsert-doubles-a-key.md).
The catalog had guessed what a statement saw from storage's file times. That misses a delete which lands before the statement's first file is finished, and so most of its run.
[The earlier options](bugs/BR5-copy-on-write-brings-back-deleted-row.md#stock-clients) ruled out refusing all such overwrites, since that "bans a plain UPDATE after an upsert". They overlooked that the catalog can choose the statement's mode.

## The design

1. `WriteModes` shows the three modes as merge-on-read on a table with `write.upsert.enabled` or equality deletes. A statement then copies no row that it does not change.
   Identifier fields counted too at first, which [broke Spark's changelog](bugs/keyed-table-loses-its-changelog.md).
2. `UnseenDeletes` refuses the copies that are left, unless the snapshot proves by itself that its writer saw the deletes. Safety rests on this part alone. The first only spares users the refusal.

`Arrivals`, its notes and up to 67 listings of storage for a commit are gone.

## What counts as proof

| Evidence | Verdict |
| --- | --- |
| It removes a data file as new as the delete | Taken. The writer's scan had that file, and so all before it. An upsert adds a file with its delete's number, so an overwrite of a partition or of the table mostly has this |
| It removes the delete file | Only if Iceberg's library would not have dropped it unasked. The library drops what is older than all remaining data, so an UPDATE of a table's only file removes a delete that it never saw. `CopiedRowsTest.norOneWhoseDeleteTheLibraryDropsAsObsolete` has that case |
| Spark wrote it, and the table is merge-on-read, so it must be an `INSERT OVERWRITE` | Planned, and dropped. A table without that property becomes merge-on-read by its first equality delete, which may be the very one that a running UPDATE misses. `WriteModesTest` has that case |
| The same, with a record of when the mode began | Not built. It needs a row, and wins back only a static overwrite whose last delete brought no row and stays |

## How a load knows of equality deletes

| Option | Verdict |
| --- | --- |
| Store a flag with the first such delete | Not built. Existing tables whose sink has stopped would never get it |
| Search the summary of main's head for `total-equality-deletes` | Chosen. The bytes are in memory, so a load reads no row. Once a compaction has removed them all, a table without `write.upsert.enabled` is copy-on-write again. A statement that then meets the sink is refused, and its rerun is merge-on-read |

Deletes on a side branch alone change no default. The refusal holds there too.

## Cost

Sound work that landed is now refused: a stock copy-on-write of a file whose deletes its writer did see, if the owner has set that mode or a program uses the library itself. Its request is that of a statement which read too early.
The refusal now also covers libraries other than Java's and PyIceberg, if they name themselves. Nothing was timed.
