# Keeping 350 million keys, and forgetting them by the file

A day at 4,000 commits a second is 350 million records. The budget is 64 bytes each on disk and 1 GB of memory. Deleting
them one by one would double the writes. The figures are in [figures-from-the-manual.md](figures-from-the-manual.md#keys-at-scale).

## Layout

A UUIDv7 starts with its time, so records sorted by key lie in the order in which they expire, and
`deleteFilesInRanges` drops them. File ranges also rule out nearly every file for a lookup, so keys have no Bloom
filter: at 10 bits a key it would take 440 MB, where the whole index takes 59 MB.

A record answers for 24 hours from its *decision*, which may itself come 24 hours after the key was minted.

| Option | Outcome |
| --- | --- |
| One family, dropped 48 h after minting | Twice the disk, for the sake of a rare case. |
| Filed by decision time | A lookup does not know that time, so it would probe every period. |
| RocksDB's TTL or FIFO compaction | They read each node's wall clock. |
| A second family for keys decided over 30 minutes late | Chosen. A key younger than that needs one probe, an older one two. |

## The first record took 68 bytes

We expected zstd to remove RocksDB's 8-byte trailers and measured 68.3 bytes a key, the uncompressed size. RocksDB
stores a block as it is unless compression saves an eighth, and with a random 37-byte outcome it saves a tenth.
`max_compressed_bytes_per_kb=1000`, which Java can set only through an options string, gave 61.5 at 5 million keys a day
and 59 at 350 million, where neighbours share more of their prefix. Applied records keep their sequence numbers: 63.

## Dropping files can break a replay

This one was found on paper. The store has no write-ahead log, so a crash goes back to the last flush, but a dropped
file stays dropped. Suppose the last flush was at time T, the ledger moves on by hours in a few entries (after an outage,
say), files go, and the node crashes. It then applies a duplicate from just after T again, finds no record, finds the
key young enough at that entry's time, and applies it twice, on this replica alone. So expiry goes by the time that has
been flushed, read with `ReadTier.PERSISTED_TIER`. `ExpiryTest` holds it to that.

Dropping files also ignores snapshots, so it waits while a replica's hash is being computed.

## Notes

Notes have random keys, so each is filed under the period in which it was written, and a lookup probes every period that
is left. Hourly periods would hold 25 hours on disk but cost 25 probes, each with a 1% chance of a useless read. Periods
of four hours hold 28 and cost 7. We did not measure the hourly variant. An absent note takes 8 µs with two periods and
41 µs with seven, far more than a key: if the guards ever show in a profile, one `multiGet` is the thing to try.

A throw-away program loaded a whole day's 350 million notes, in their settled layout: 10.7 GB, and an absent one took 17 µs
at p50 and 110 µs at p99, with the files in the page cache. So their filters fit the cache, and we changed nothing.

## A rebuilt node never freed its keys

We emptied a node, let it copy 350 million keys under load, and then ran the clocks on by 33 hours. Two nodes shrank to
1.7 GB. The rebuilt one stayed at 21.7 GB. JRaft counts a checkpoint's readers, and never closes the one through which it
installs, so every installed checkpoint kept its files until the next restart. We now close it. The store's own figures
had looked right, since the files were held by hard links. `RaftLedgerTest` failed on this before the fix.

## The p99 with the keys

Two sets of alternating runs gave a follower's p99, in ms:

| | Empty | 350 million keys |
| --- | --- | --- |
| First set, with other work on the same cores | 8.7, 9.5, 9.9 | 10.3, 9.2, 13.0 |
| Second set, with other work on the same disk | 7.7, 8.9, 7.4, 17.9 | 47, 10.6, 11.9, 12.8 |

Five pairs of seven favour the empty store, by about 3 ms. We looked for extra work and found none: each thread's CPU,
wake-ups and bytes written were alike, and RocksDB ran no compaction. A fresh key never reaches an old file. The tail
turned out to be syncs that waited behind a flush: see [background-writes.md](background-writes.md).
