# Background work that follows what has changed

## The problem

Three nodes with a million tables and no client used 1.6 cores, against 0.44 with 30,000. A ranking by health took 98 s. Under loads alone, the collector's search for its tables was a quarter of the nodes' CPU.

| Work | What it did | What it does now |
| --- | --- | --- |
| The collector | Read every name twice a minute, and a row of each own table. Parsed each definition every five minutes, and visited each managed table | Changed tables, and reminders: when an expiry's grace ends, and when the next search for orphans is due |
| Expiry | Made a lane for every table with an inherited retention, twice a minute. A table with its own stayed listed as changed for good | A reminder for the time at which the first snapshot that the search took for young has aged |
| Censuses of large tables | Stayed listed for 35 days | A reminder |
| Searches after a restore | Read every name twice a minute for ever, or while any table was unchecked | Reminders, and changed tables |
| Health, its metrics, upkeep's ranking | Judged every table, and kept its counts on every heap | The owner notes the unhealthy ones. A ranking judges those and the changed ones |
| Wide entries of the index of directories | Went through all tables at each start, and every six hours | The janitor notes those that have one |
| Views' directories | Read every name at each start | Once for each review of all tables |
| Standing by | Read each changed table on a second node | Only those of eight snapshots or more |
| Garbage, purges, former names | Went by what is due, or by the last day's drops | The same |
| The replicas' hashes, backups, a new node's copy | Read or link the whole store | The same. That is the disk's cost |

Nothing else is kept for a table but in a bounded cache.

## Options

| Option | Verdict |
| --- | --- |
| The same passes, paced | Three hours for a pass of three million. Expiry and health would be that late |
| Each owner keeps its tables' times on the heap | A start or a change of owners reads all tables again |
| Each commit writes when its table is next due | Every node pays for every write, and commits are the main job |
| **The janitor leaves reminders when it finishes with a changed table** | Chosen. They share the command that takes the table off the list |

The rule is that a table is always listed as changed, or under a review, or has a reminder for whatever time alone can bring. A reminder only brings a table to mind, so one too many is harmless, and no row points back at it.
Two for the same work have the same time, and so become one.

What changes many tables' needs without a commit starts a *review*: a namespace's inherited properties, a new format, a restore, other locations. It is a row with a cursor, so it outlasts its node, and a second change starts it again.
We first meant to compare a hash of each namespace's settings at every sweep. A setting that went and came back between two sweeps would have been missed, with the tables that were finished meanwhile.

0.5.0 ignores the rows and finishes with tables without leaving any. So the review of all tables is repeated once the last such node has gone, and there is no second mechanism for the time between.

## What it gained

Three nodes had heaps of 4 GB, on a 32-core machine whose load was 30 to 120 before and 240 to 360 after. So the times are far worse than a quiet machine's, and only those of one build compare. Each figure is one run.
The tables were [copies](idle-loads.md#what-each-change-gained), and were marked as reviewed.

| | Before: 30,000 tables | A million | After: 30,000 | A million |
| --- | --- | --- | --- | --- |
| Cores of the idle cluster, without the compilers | 0.44 | 1.58 | 0.35 | 0.45 |
| A node's live heap, MB | 87 | 176, and 840 after a ranking | 48 | 52 |
| All three ready after a start, s | 5 | 5 | 30 | 27 |
| A killed node is ready again, s; its CPU by 35 s later | | | 17; 19 | 35; 25 |
| A ranking by health, s | | 98 | 0.09 to 0.19 | 0.5 to 2.7 |
| Upkeep's ranking, s | | 28 | 0.02 | 0.02 |
| A search by name, s | | 1.5 | 0.2 to 0.8 | 0.8 to 6.8 |
| A page of 10,000 names; all names, s | | 0.02; 1.5 | 0.09; 0.2 | 0.13; 6.5 |
| A page of events, s | | 0.01 | 0.01 | 0.02 |
| A drop, once compiled, s | | | | 0.06 to 0.2 |
| A backup of 1.8 GB, s | | | | 20 |

The return at a million took twice as long, and we did not separate that from the machine's load. Twelve nodes with 1.9 million tables, on machines of their own, restarted in 9 s. A death alone was not timed.
A ranking's time is now that of counting the names, for its total. While the first review ran and thousands of tables had just changed, one took 4.9 s. It then judged 10,000 changed tables, and now judges 2,000.

`RemindersTest` counts the reads, scanned rows and commands of a new node's first rounds, and requires the same at 100 idle tables as at 5.

## What every node pays for a commit

A second store applied the log of 7,500 cold appends to a million tables in 43 µs of CPU and 2.1 reads of RocksDB each: the name and the head. Flushes and compactions add [26 µs](idle-loads.md#what-each-change-gained).
On twelve secured nodes with two million tables, whose hosts took 10 to 60% of the cores, it was 0.38 ms. Nearly half of that was compaction, just after the tables had been created.

A profile there showed two more costs that do not fall as nodes are added:

- Each node read the whole list of changed tables four times a round to find its own, which took 4% of its CPU. The chores now share one reading of a long list, and an owner is found with half the logarithms.
- The command that finishes with a table had conditions on its name, its head and its row of upkeep, so every node read three more rows for each cold commit. It now needs only the head.

Creating tables is bound by the one thread that applies the log. A register has a dozen conditions that a range of directories is empty. Each took a snapshot, a walk through all unwritten batches and an iterator.
Batches now keep such keys sorted, and the store remembers empty ranges, which took the applier from 0.7 ms to 0.08 a table on one node. Twelve created 2,000 to 3,100 a second.

## The next factor of ten

By arithmetic, for 30 million tables, 40,000 commits and 600,000 loads a second:

1. **Every node applies every commit.** At 0.1 ms that is four cores of each. The applier's own share, 43 µs, would fill its thread at 23,000 a second, were it not for reading ahead. This is the wall, and only several logs, each on some of the nodes, would move it.
2. **The store outgrows the page cache,** at 60 to 100 GB a node. A cold load or commit then waits for the disk, on a carrier thread or on the applier.
3. **The list of changed tables** has 3.6 million rows, which every node reads twice a round. It would need an order by owner, which the rendezvous hash does not have.
4. **A search by name reads every name,** in about 30 s, and a review on one node takes hours. Both could be split by ranges of names.

Idle loads are not on this list. They need no owner and no memory, so they grow with the nodes.

## What went wrong

- The first batch of finishing commands was taken inside `synchronized`, in the method that then read the ledger. The simulation preempts no thread that holds a monitor, and an interpreted frame still shows one that it has released.
  So a seed ran differently once that method was compiled. It took a trace of every random number to find.
- Without its condition on the name, the janitor could finish with a dropped table just after its undrop, which then had no reminders until its next commit. A model found that by reading. The condition is back for a table that lacks its name.
- The shifted seeds found an older race: a commit failed with a 500 if another node expired its head while it sought a census. It now tries again.
- A table with a Flink sink's checkpoint of the last day, or a tag that keeps a dropped branch, still stays listed. What those hold back moves with time in ways that we did not work out.
