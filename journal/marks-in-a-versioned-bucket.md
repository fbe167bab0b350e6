# Marks in a versioned bucket

## The problem

Reading the stores' documentation and bug reports against 6335daf gave four mismatches. None has been run against a real bucket, before or after this change.

| 6335daf | A real store |
| --- | --- |
| A busy voter wrote and deleted a mark every 25 ms, in a folder that it listed every second and at each start | With versioning, that leaves 2.6 million delete markers a day in the folder. Listings over such markers have been reported to take 120 s, and a start gives up after 5 |
| Safety rested on that listing being complete | MinIO's has missed objects |
| The background mark overwrote one name five times a second | GCS allows once a second |
| That made up to 432,000 versions a day, and the probe 86,400 | Some stores refuse a name's 10,001st version, and S3 throttles a bucket that has millions of one |

[Committing without marks](commit-without-marks.md) removes most marks from a healthy cluster, but overlap makes up to 100 a second for each voter while one is out.

## Options for the marks that commits wait for

| Option | Verdict |
| --- | --- |
| A new folder every minute, and list only the last | Passes no delete markers, but still trusts a listing, and needs a way to find the last folder |
| A ring of overwritten names | A write that lands late can lower the only name that holds the last mark. Rare, but it is the very case that marks exist for |
| One numbered series, found by binary search | Needs no gaps, so one slow write holds up all later ones, which undoes the overlap |
| **Eight such series** | Chosen. Each has one write under way |

A series has the ring's flaw at one place: after a crash or a failure, the next number may be on its way with older content. So that number is filled first and does not count, and the mark takes the one after.
That costs one more write the first time that a life uses a lane. `CommitMarksTest` lands failed writes at random later times across restarts.

A search takes 7 reads and one more for each bit of the number, so 27 in a row after a million marks in a lane, or 0.7 s at 25 ms. That is computed, not measured. The lanes are searched side by side.
It also made marks safe through a FileIO that cannot list, which used to overwrite one file.

Marks of 6335daf can only be listed. A node does so while all its lanes are empty, and its first own mark carries the highest of them.

## The background mark and the probe

These may be lowered by a late write, so a ring will do: 64 names for the mark and 32 for the probe, which gives a name 6,750 and 2,700 versions a day. I first meant to write the mark once a second instead. That satisfies GCS but
not the limit on versions, and it would widen what a rollback of every disk can take unnoticed. A series would have hidden the mark from a takeover by 6335daf, which looks for any change under the cluster's name, and so sees the ring.

## What is left

- Versions and delete markers still pile up without a lifecycle rule, though no start or commit has to pass them. A takeover lists all of `_waybill/marks/`, and so does. Both were [fixed later](bugs/BR46-marks-pile-up.md).
- Once the members differ from the founders, each node rewrites one file under `voters/` every 10 s, which is 26,000 versions a day for three.
- A lifecycle rule that expires current objects would cut a series at its root, and the node would take it for empty. The manual forbids such a rule.
