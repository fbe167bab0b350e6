# Schemas that read their files

The rule: a snapshot's schema reads every file under it, and the table's reads every branch. It closed [BR1](bugs/BR1-overtaken-append-keeps-old-schema.md),
[BR2](bugs/BR2-forbidden-type-change.md) and [BR3](bugs/BR3-append-across-replaced-types.md). Each snapshot is held to its parent, so a head's schema stands for
all its files, and no check walks history.

## Which changes to refuse

| Option | Verdict |
| --- | --- |
| Every change that is no promotion | Bans `REPLACE TABLE` with new types, and a change of type with an overwrite |
| Only if main keeps rows | Leaves side branches, which Java reads by the table's schema |
| If any ref keeps rows | A tag is read by its own schema, and is the way to keep rows across a replace |
| **If any branch keeps rows** | Taken |

Making a column required is not judged. Iceberg allows it on the user's word that there are no nulls. Taking that word for later writes
and rollbacks too was [a mistake](bugs/write-across-a-required-column.md).

## How to know a new file's types

| Evidence | Verdict |
| --- | --- |
| The snapshot's `schema-id` | Iceberg's library sets it to the current one at each try |
| The schema in the manifest's header | The first plan, and enough for the tester's script, which holds the request. But the library refreshes before it writes a manifest, so a replace during the writing of rows, which is most of an INSERT, would pass |
| New ids for retyped columns | The replace's own files carry the old ids |
| **The file's footer** | Taken. It also covers cherry-picks, and sinks that commit saved files |

Footers are read only in tables that have lost a type. A note that lapses in a day would end that cost, but a job can resume from older state.

A file that shows its columns is refused only for a type that one of them once had. Judging every column would refuse writers that store a value in their own way. Such a writer is still
refused if its way is exactly the lost type: one that marks every timestamp as zoned, after a replace took the zone off.

The client's check first covered every update. Differential seed 8 then showed it refusing work across a replace, so it now covers only updates that add files.
