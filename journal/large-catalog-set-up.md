# Setting up three million tables

The generator took 15 minutes for a million tables, in one process, and then checked them all in that process too. On a hundred rented cores that is most of a run's cost.
The times here are CPU times from a shared machine, with one node.

## What grew with the tables

| What | Was | Is |
| --- | --- | --- |
| Writing a table's files | Iceberg built each manifest and list | One manifest for all tables that start alike is copied. The generator takes 0.4 to 0.5 ms a table |
| Set-up and check | One process | Each load process takes every Nth table. The leader deals the logs out by table, at 2.8 s for each of ten |
| The check of a table that got no commit | Read through Iceberg | One load and three HEADs, if it still has the history that it was made with |
| Schedules | Two for each group, each with 36 MB of tables and weights, made after the clock had started | Shared, and made before. The layout and 28 schedules take 1.8 s and 120 MB |
| The balancer's memory of owners | Unbounded | A million, as in the shipped HAProxy |
| The report | | Unchanged: 29 s and under 300 MB for 15 million events |

Tables could have shared one manifest, which would save 9 of their 12.5 KB in storage. But nodes would then find it in their caches at every cold commit, so each keeps its own.

## The generator was not the limit

With that done, a register took its owner 6 ms, and every replica's one applier thread 0.7 ms, nearly all in the conditions that no other table lies in or around its directory. That bounded any cluster at 1,400 tables a second.
Once the store made those scans cheap, the applier took 0.08 ms. The owner still takes about 5.5 ms, and reads the same list and manifest several times.

300,000 tables were then set up in nine and a half minutes on two to three cores, and checked in 66 s by two processes with heaps of 1.5 GB. They took 0.9 GB on the node and 4.1 GB in storage.
The run between those two was void, since the machine was out of CPU. A run on 60,000 tables and a second with `--reuse` were not, and broke no promise.

## Running again on the same tables

| Option | Why not |
| --- | --- |
| Drop and make again the tables that the first run changed | A fifth of the set-up, and it leaves dropped tables in the same directories |
| Carry the first run's log into the second's check | It is free, but a run that was killed leaves no log |
| **Read each table before the run** | Chosen. It also finishes a set-up that was cut short |

Files are named after their operations, so a later run numbers those from the tables' age.
