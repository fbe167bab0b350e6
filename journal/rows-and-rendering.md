# Tables as rows, replies from chunks

## The problem

Iceberg's metadata is one document. At 10,000 snapshots its library takes 0.4 ms to add one, 15 ms to print the document
and 49 ms to compress it. The reference server's commit went from 3 ms at 10 snapshots to 68 ms at 5,000. A hot table
gains 5 million snapshots a day.

## What was built

- Iceberg's builder sees only the definition: metadata with no snapshots. Snapshots, refs and logs are rows that we keep.
- Each list is immutable chunks of rendered JSON. A chunk is deflated once, when it reaches 8 KB. The open tail goes out
  as stored blocks, and CRCs are combined arithmetically, so a reply is a copy. In one process, on a busy machine, a load
  of a table with 50 to 300 snapshots took 24 to 90 µs of CPU.
- An append writes no metadata file. A load that finds none makes a version that has one, through the same pipeline.
- Ancestry is tested in jumps over runs of consecutive snapshots, so a rebase never walks history.

## Options that were left

| Option | Why not |
| --- | --- |
| Cache each version's finished reply | A busy table's version is read about once. Joining is cheap enough. |
| Compress the tail for each reply | Saves about 4 KB a list and costs a deflate on every request. |
| Plain JSON metadata files, Iceberg's default | About eight times the bytes, for every standard commit. The spec names gzip files, and a table can opt out. |
| Load history lazily, so that a cold append reads none | A second state for every table. A cold table pays once, in proportion to its history; that is a known cost after failover. |

## Manifests

The first version wrote and merged manifests with Iceberg's `ManifestWriter` and `ManifestReader`. A profile of appends to
200 tables of 30 columns put 48% of the catalog's CPU inside those two, nearly all of it building Avro schemas and codecs
for each file. We now take the schema from an empty manifest that Iceberg writes, build Iceberg's codecs once for each
partition type, and write the container ourselves, uncompressed below 6 KB.

| CPU for one append, in one process with the ledger in memory, last four rounds of 10,000 | µs |
| --- | --- |
| Iceberg's reader and writer | 1,096, 1,336, 1,381, 936 |
| Codecs built once | 481, 431, 628, 384 |

The machine was busy for both.

Testing against Iceberg's reader turned up a quirk: its Java writer puts a length before a partition value of type
`fixed`, which the Avro schema does not have. Our first reader followed the schema and refused such manifests. It now
reads both forms.

## Merging

Iceberg merges every small manifest into 8 MB bins each 100 commits, which at 1,000 appends a second would rewrite
megabytes ten times a second. We merge by size tier, in the background, from 32 manifests, so that stock writers never
reach their own threshold. The result rides in the next list that the catalog writes. A snapshot of its own would have
made strict writers conflict with maintenance.
