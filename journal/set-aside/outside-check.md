# A check from outside

The fault harness was written with the code in view, so the two may share a blind spot. This check was written by a
model that read only the requirements and the manual, and neither the Java source nor the harness. It is kept outside
the repository. It began on one machine at a low rate, and was then taken to [the peak](#at-the-peak-on-separate-machines).

## Method on one machine

`./waybill up` starts three nodes. Six processes load eight tables with stock PyIceberg appends, and with plain HTTP:
appends, standard commits, two-table transactions, creates, renames, drops and loads. Each commit adds one unique Parquet
row. Requests go to random nodes. Of the ordinary HTTP changes, 15% are abandoned within 30 ms, 15% race a twin, and 20%
are resent after their answer. Every request and reply is recorded, large replies as digests.

A run has seven rounds of faults, all but the first in a seeded order:

1. Freeze each node in turn and copy its directory. Loads wait in its socket for the thaw.
2. Kill the leader during a burst of 300 appends.
3. Kill the leader and wipe its disk.
4. Freeze both followers.
5. Kill one node while the others commit. Then freeze the leader, wipe the remaining node, and start the two dead ones.
6. The same, with the old copy in place of the empty disk.
7. Kill every node and the blob service.

At the end it resends every request still in doubt and up to 1,000 others, and scans every table with PyIceberg.

## Promises and counts

Three runs, on commits 697fae0, b1af81a and 507454c: 57,866 requests, 22,853 changes, 12,743 table loads and 20,563 rows.

| Promise | What the record must show | Checks | Failed |
| --- | --- | --- | --- |
| An acknowledged commit is saved | Its row is in the final scan | 20,563 | 0 |
| A key takes effect at most once | No row or snapshot twice | 41,126 | 0 |
| A retry gets the original outcome | The same status, snapshot id and successful body, also once the key has aged past 24 hours or stopped being in the future | 11,688 | 0 |
| A refusal never lands | Its row is absent, even if its missing file has appeared since | 1,861 | 0 |
| One linear history | Every reply shows a prefix of one final chain | 34,074 | 0 |
| Requirements were true | A strict commit's parent is its base | 1,158 | 0 |
| A conflict has a cause | A commit sent before the 409 landed on its base | 557 | 0 |
| Transactions are all or nothing | In the final tables, and in any two loads in order | 7,724 | 0 |
| Reads are linearizable | No load is behind a reply that ended before it began, or ahead of what was sent | 25,486 | 0 |
| No load names a missing file | Its metadata file and manifest list exist, and the final scans succeed | 10,330 | 0 |
| A minority refuses | It settles no new commit or load | 332 | 0 |
| A majority serves with no operator | Each running node commits within 30 s | 114 | 0 |
| A lost or reused key finds its commit | A repeated key, file, snapshot or writer's sequence gets the original receipt | 345 | 0 |
| A key's lookup is true | It agrees with the earlier reply | 1,866 | 0 |
| Late copies change nothing | A resent create, drop, rename or property change leaves the table alone | 114 | 0 |
| A live file gets 422 | Also when something else is wrong with the request (the last two runs) | 132 | **132**, since fixed |

Keys 23 hours old or 4 minutes ahead landed. Keys 25 hours old got 422, and those an hour ahead or of version 4 got 400.
The replicas' hashes agreed after each run.

To show that the checker can fail, each record is doctored in 12 ways, such as a lost row, a doubled row, a fork, half
a transaction, a stale load and a minority that answers. Each was caught under the right promise. The checker had one
bug of its own: it expected 200 for a transaction, where the protocol says 204.

## Findings

**A refusal could hide a live file.** The manual says that a request which adds a file that the branch has just gained
gets 422, so that the client keeps the file. At 507454c a failed requirement or file check came first. An engine that
restarts without its key, and sends its file again on its old base, got 409 from both endpoints. With a second file that
was missing, it got 400. No row was doubled, but those statuses allow the client to delete a file that the table needs.

`4a13671` fixed it: a refusal now reads the request's files, and becomes a 422 if any of them is live. `RestartGuardTest`
has a test for it. The three runs above predate the fix.

| Also seen | Result |
| --- | --- |
| The README listed three pages twice, and three not at all | Corrected |
| The manual had every command take `--help`; `test`, `build` and `package` have none of their own | Manual corrected |
| The blob service's command fails where the default Java is older than 25 | Manual corrected |
| A resend with another `Waybill-Rebase` header is a replay, where the manual said 422 | Manual corrected |
| On an open cluster, `principal list` and `grant list` say only "There is no endpoint" | Noted in the manual |
| `key nonsense` exits with 1, though it is a mistake in the arguments | Left |
| A landed snapshot, resent under a new key after its table was renamed, gets 404 | Left |
| An append with a wrong `file-size-in-bytes` is accepted | Left: see [live-files.md](../live-files.md) |

## The run after the fixes

The unchanged check ran once more, on commit a31c1aa with seed 1: 21,320 requests, 8,709 changes, 4,163 table loads and
7,878 rows, through all seven rounds of faults. Every promise held, the replicas' hashes agreed, and all 12 doctored
records were caught.

| Promise | Checks | Failed |
| --- | --- | --- |
| An acknowledged commit is saved | 7,878 | 0 |
| A key takes effect at most once | 15,756 | 0 |
| A retry gets the original outcome | 4,335 | 0 |
| A refusal never lands | 686 | 0 |
| One linear history | 12,273 | 0 |
| Requirements were true | 355 | 0 |
| A conflict has a cause | 202 | 0 |
| Transactions are all or nothing | 2,495 | 0 |
| Reads are linearizable | 8,326 | 0 |
| No load names a missing file | 3,362 | 0 |
| A minority refuses | 135 | 0 |
| A majority serves with no operator | 38 | 0 |
| A lost or reused key finds its commit | 123 | 0 |
| A key's lookup is true | 755 | 0 |
| Late copies change nothing | 38 | 0 |
| A live file gets 422 | 64 | 0 |

The live-file checks are 16 each of a stale append, a stale standard commit, a wrong schema and a second, missing file.

## What that left out

It ran on one busy machine at under 100 commits a second, far below the peak. It has no network partition, power loss,
wrong clock or real wait of 24 hours. It does not cover deletes, compaction, expiry, starvation, access control,
membership changes or Waybill's own clients.

It was run once more at `e0ab0c7`, after the last change to the commit path: 21,226 requests, and all held.

## At the peak, on separate machines

The first check could not reach a race that needs thousands of requests in flight, a real partition or a lost write.
Python clients cannot make 4,000 commits a second on the machines at hand, and trusting the load generator's own log
would not be independent. So the generator only supplies the load, and a tap records it.

**The tap** stands between each worker machine's clients and the nodes, passes bytes on unchanged, and records every
exchange but probes and `/v1/config`. A table in a reply is kept as its head and a digest, with a line for each distinct
account of a snapshot. The tap also sends 1% of commits again through another node, up to 25 s later; looks up the key
of 0.5%; loads from another node straight after 2.5%; and looks at once for the files that 1% of replies name. That all
commits were recorded is itself checked: each sequence number of each table must belong to a recorded request.

**The load** is `peak.json` for 170 s: Waybill's Java client, the stand-in for Iceberg's, and 12 commits a second from
Iceberg's own. Unmodified PyIceberg appends to the same hot and regular tables. The first check's clients run beside it on
their own eight tables, with real Parquet rows, and probe every node whatever its health.

**Afterwards** every request still in doubt is resent, with 3% of the others. Each of the 30,500 tables (500 are the
generator's rehearsal) is loaded from all three nodes, and its manifests are read with fastavro. A commit is found by its
files' sequence number, among the live files or those that an acknowledged commit removed.

**Time.** Requests through one machine's tap are ordered exactly. Between machines the check allows for the measured
doubt in their clocks, mostly 2 to 6 ms each.

| Run | Faults, in order |
| --- | --- |
| A | Leader killed; leader frozen; leader cut off; a follower hears nothing; the leader is not heard; leader loses power; follower frozen |
| B | The leader hears nothing; follower cut off; a follower is not heard; follower killed; leader wiped; all lose power |
| C | On a cluster restored with 80 million keys: follower loses power; all lose power; two nodes commit alone, then one is frozen and the other wiped, and meets only the third |

For "all lose power" the three nodes are frozen together, and then each machine drops its unsynced writes.

### First round, at `5d56a29`

| Run | Acknowledged commits | A second, under the faults | Loads | Result |
| --- | --- | --- | --- | --- |
| A | 692,682 | 3,807 | 1,907,690 | All held |
| B | 705,338 | 3,946 | 1,942,303 | All held. The last fault came just as the load ended |
| C | 463,228 | 2,270 | 1,133,184 | No wrong answer, but two checks failed |

**A wiped node took 130 s to return.** It copied a 3.5 GB checkpoint at about 30 MB/s, with or without load, so it failed
"every node commits within 30 s of the load's end" and was absent from the comparison of hashes. The hashes agreed later.
The restored cluster had needed 87 s for the same reason. On one machine, with no round trip and a tiny store, the first
check could not see this.

After the power loss of all three in run C, commits stopped for 12 s, and for 20 s more the nodes kept giving each other up
and taking each other back. That run's rate is not to be trusted from there on: three of the four taps ran out of open
files, since each connection costs a tap two. A machine now runs one tap for each node.

### Second round, at `010dc35`

The copy now keeps several pieces in flight. The same three runs, with the same limits:

| Run | Acknowledged commits | A second, under the faults | Loads | Operations given up | Result |
| --- | --- | --- | --- | --- | --- |
| A | 674,029 | 3,532 | 1,800,309 | 110,554 | All held |
| B | 580,604 | 2,968 | 1,473,116 | 320,427 | All held |
| C | 391,207 | 1,896 | 880,623 | 764,845 | All held. The wiped node returned in 78 s |

Each run offers about 1.36 million operations, commits and loads, and one is given up after 30 s.

**It was right, but slower than the first round.** Run A's rate fell from 3,807, and to 2,039 for the 18 s after the leader
froze, against 3,635. It had 161,185 replies of 429 against 2,014, and about nine times the give-ups. The cause was not
found. The nodes had learnt to shed load meanwhile, but the rig changed too: three taps cost a machine 3 cores where one
cost 1.5, which saturated the four worker machines of B and C. Run A had six, and its rate before the first fault was the
full 4,000.

**Losing all three at the peak costs far more than the restart.** Commits stopped for 15 s. In run C they then stayed under
1,400 a second for 35 s, until the next fault, with four elections.

In B and C one tap still ran out of open files for a few seconds, which the checker reports as a failure of its own. It
delays clients and hides no commit: every snapshot was matched to a recorded request. Of 26,271 doctored records, 5 were not
reported under the promise expected. Four had a changed receipt, and one a shortened history. Probably the first hit a
copy that was not the first answer, which breaks another promise, and the last a table whose history may be that short;
neither was confirmed.

### After the last fix, at `5b50e98`

`f0c0a52` changed checkpoint copying, so run B was repeated with six worker machines, and the wiped node was also cut off for
5 s while it caught up. All held: 612,951 acknowledged commits, 3,217 a second, 1,469,122 loads and 344,550 operations given
up. No tap ran out of files. One of 8,761 doctored records, again a receipt, was not reported under the promise expected.

**That run did not reach the fix.** The wiped node logged no checkpoint copy, so it presumably replayed the log. Only run C is
sure to copy one, and there was no time to repeat it.

### What this leaves out

A day's 350 million keys, which the disks that can lose power do not hold; runs longer than 170 s, at which the one blob
service's disk is nearly full; a real wait of 24 hours; wrong clocks, membership changes, TLS and access control; faults of
the blob service; and the catalog's own expiry. The load's data files are placeholders, so only the first check's eight
tables are read down to their rows.

### The checker's own mistakes

Records of real tables are doctored in 34 ways, about 8,500 times a run, and each must be caught under the right promise.
Among them are a lost file, a doubled one, a removed one that returns, a fork, a refusal that landed, a replay with another
snapshot, a compaction past a delete, a stale load, half a transaction and a minority that answers.

| Mistake | How it showed | Change |
| --- | --- | --- |
| A snapshot nobody had sent could pass as the head | Its doctoring was caught only under another promise | The snapshot's own sequence number must match |
| Two different transactions under one key were taken for one | A false alarm in run A: a 409, then a 422 for the reused key, and neither landed | Parts are grouped by key and body. A second model found that weaker for disjoint tables, so a key may now have one decided body only |
| One of the first check's doctorings forked a commit that asserted no base | It was missed in run C | It forks a strict one |
| After one late reply, each clock sample read the one before it | A doubt of 400 ms in a trial | Samples are matched |

## A third checker, with transactions and merged deletes

The earlier checkers were not kept, so a model wrote another, in Go with its own Avro reader, from the requirements, the manual
and this page. It read neither the Java source nor the harness.

**The taps** now write every exchange to disk as it passed, and parse it after the run. Their extra resends, lookups and loads
are as above. Each exchange carries bounds on one reference clock, about 2 ms apart. Afterwards whatever is in doubt is resent,
with 3% of the rest. Each table's files are read before the run, at its end, for every commit that removed any, and in a sample of
other snapshots. A file must be live once, with the same sequence numbers, from its commit until its removal.

**Its own clients** offer about 180 commits a second to 24 more tables, two of them hot: appends, `/v1/transactions/append`,
standard transactions, and row deltas with position and equality deletes. They abandon 15%, race 20% through all three nodes, and
repeat 20%. They also send missing files, absent tables, false requirements, and lost, reused, old and future keys, and load changes
with `since` and `from-snapshot`. PyIceberg 0.11.1 appends to the same tables, and to two that it scans afterwards.

**The plans** are the three in [figures-from-the-manual.md](../figures-from-the-manual.md#at-the-peak-checked-from-outside), here A, B and C. Before C,
1.2 GB of namespace properties push the log's start past a checkpoint. Every wiped node logged a checkpoint copy.

### Counts at `da02261`

Four runs, A, B and C twice: 11.8 million exchanges and 1,855,483 acknowledged commits. Among them are 11,227 transactions of
appends, 8,435 standard ones and 536 PyIceberg appends. 251 merged delete manifests were read, and 723 commits with a missing file
were refused. The replicas' hashes agreed after each run.

| Promise | Checks | Failed |
| --- | --- | --- |
| An acknowledged commit is saved, and its receipt is true | 4,488,807 | 0 |
| No file, snapshot or key takes effect twice | 12,002,150 | 0 |
| A retry gets the original outcome | 227,709 | 0 |
| A key's lookup is true | 13,132 | 0 |
| A refusal never lands, and each snapshot is an acknowledged request's | 1,970,649 | **23**, in an incomplete record: see below |
| One linear history | 20,473,329 | 0 |
| Requirements were true | 1,773,037 | 0 |
| A refusal has a cause | 81,743 | 0 |
| Transactions are whole, in every load and in one order | 695,763 | 0 |
| Reads are linearizable | 12,601,149 | 0 |
| A load lists exactly the snapshots asked for | 5,859,349 | 0 |
| So does one with `from-snapshot` | 5,966 | 0 |
| No named file is missing | 6,855,909 | 0 |
| Data files stay live, with their numbers, until removed | 14,560,073 | 0 |
| So do delete files | 116,743 | 0 |
| A minority settles nothing | 114,545 | 0 |
| A minority answers within 15 s | 502 | 0 |
| Bad keys and spoilt commits get the documented status | 5,170 | 0 |
| The nodes show the same final table | 122,112 | 0 |

Three earlier runs, at `07be276` and `10d1ad8`, had 2,083,141 acknowledged commits and no failure.

### Rates and gaps

Each cell gives the generator's commits a second from 2 s before a fault until 2 s before the next, then the longest gap in ms
for the cluster and for a hot table. The fast machines ran the earlier commits. The slow ones never cleared the first fault's backlog.

| Plan | Fault | Fast | Slow, `da02261` |
| --- | --- | --- | --- |
| A | Leader frozen | 3,995; 530; 1,143 | 2,892; 626; 1,702 |
| | Leader cut off | 4,010; 559; 794 | 3,849; 197; 2,355 |
| | Follower deaf | 4,005; 53; 484 | 3,436; 191; 3,511 |
| | Leader unheard | 4,007; 484; 666 | 3,374; 550; 3,511 |
| | Follower frozen | 4,028; 60; 586 | 3,722; 46; 3,173 |
| | Leader killed | 3,989; 238; 306 | 3,051; 231; 5,531 |
| | Leader loses power | 3,931; 556; 660 | 2,192; 353; 3,874 |
| B | Leader deaf | 3,995; 765; 925 | 3,396; 857; 1,282 |
| | Follower cut off | 4,003; 81; 569 | 3,746; 152; 3,071 |
| | Follower unheard | 4,016; 43; 542 | 3,578; 211; 3,935 |
| | Follower killed | 4,006; 44; 258 | 4,056; 81; 3,935 |
| | All lose power | 3,914; 9,403; 12,812 | 1,889; 16,239; 21,777 |
| C | Leader wiped | 3,856; 283; 527 | 2,506; 432; 1,095 |
| | Cut off while it copies | 3,927; 197; 456 | 2,448; 241; 2,475 |
| | Follower loses power | 3,932; 86; 885 | 1,132; 94; 3,969 |
| | One cut off, one frozen, one wiped | 3,847; 9,595; 10,602 | 198; 26,329; 28,622 |

The leader is moved before a fault where the plan needs it, so some windows also hold a handover.
As a control, `10d1ad8` ran A on the slow machines: 2,367 a second and 219,650 given up, against 3,237 and 42,273 by the generator's
own report. That shows no regression, but its older generator saturated its machines, so it does not show a gain in the nodes.

### Findings

| Seen | Result |
| --- | --- |
| With no majority, some requests got 500 and a stack trace in the log, where the manual says 503 | Fixed in `c060e41`; no 500 since |
| On the slow machines a wiped node took 115 and 120 s to return, through 7 or more starts of its copy: each election cancels it | Open. So at `da02261` the wiped node of C's last fault was not the only witness; at `07be276` it was |
| In the backlog after all lost power, the blob service ran out of its 20,000 open files and failed writes until restarted | As the manual says. It was killed and restarted, and nothing was lost |
| After all lost power, the new leader logged its own term 5 and 9 s after the others did | Not explained |

### Its own mistakes

Each record is doctored 180 times in 34 ways, and each must be caught under the right promise.

| Mistake | How it showed | Change |
| --- | --- | --- |
| A starved tap was stopped with 87 exchanges unrecorded | 23 snapshots with no recorded request, in the first C at `da02261`. Each landed after that machine's last loads of its table, at 171 to 182 s; the requests themselves are lost | A tap records what is under way when it stops. C ran again with the same plan |
| The generator's own report was told that clocks agreed within 50 ms, and two differed by 55 | It called two loads stale. On the wire both overlapped the append | The clocks are set before each run |
| A slice for doctoring kept a lookup of a transaction whose first table it had dropped | One doctored lookup was missed, probably that one | Such lookups are left out, and the same record then had no miss |

Taps ran out of open files in every run of C, which delays clients. Not covered: earlier keys, wrong clocks, membership changes, TLS and
access control, renames and drops, the catalog's own expiry, and a real wait of 24 hours. Only PyIceberg's two tables are read down to rows.

## A fourth checker, with diskless nodes

A model wrote it in Python from the requirements, the manual and this page, before it opened the source. It is kept outside the
repository. Waybill's Java client, an inherited window and one staged create were added afterwards.

**The cluster** is three voters and two diskless nodes on one busy machine. Half of all starts get a `cache.size` of 2 MB.

**The load** is about 250 requests a second on 55 tables, three with a window. Plain HTTP sends appends, strict and rebased standard commits,
both kinds of transaction, and row deltas with checks. It races one file under two keys and one writer's number with three files, and sends
lost, old and future keys and missing files. Of these, 12% are abandoned, 15% race two twins and 20% are repeated. Loads go to any node, whole, with
an ETag, as changes or as history. Single writers rename a table, create and drop one, and change a namespace's property and window,
so each answer about those shows which step it saw. Stock PyIceberg and the Java client append beside them.

| Faults of | Kinds, in a seeded order |
| --- | --- |
| Voters | The leader killed or wiped; a follower wiped; each frozen in turn; both followers frozen; all frozen for 17 s; all killed |
| Diskless nodes | Killed and wiped; stopped; each frozen; one frozen with the leader; one frozen while all voters restart, so that it misses the news |

### Counts

| Commit | Seed | Faults | Requests | Acknowledged changes | Table loads |
| --- | --- | --- | --- | --- | --- |
| `a4f0e0e`, without the additions | 2 | 19 | 62,250 | 15,415 | 18,629 |
| `3532666`, after the fixes below | 4 | 16 | 60,938 | 15,658 | 17,815 |

| Promise | Checks in the second run | Failed in either |
| --- | --- | --- |
| An acknowledged commit is saved, and its receipt is true | 25,918 | 0 |
| No key, file or writer's number takes effect twice | 14,737 | 0 |
| A resend gets the original outcome, and a key's lookup agrees | 11,688 | 0 |
| Lost, old and future keys get the documented answer | 1,921 | 0 |
| A refusal never lands, and each snapshot is some request's | 14,765 | 0 |
| A refusal has a cause, and no status is undocumented | 62,035 | 0 |
| One linear history, of which a reply lists all or at least its window | 52,523 | 0 |
| Requirements were true, and no row delta passed a conflict | 2,508 | 0 |
| Transactions are whole, at the end and in successive loads | 15,167 | 0 |
| Loads are linearizable | 50,779 | 0 |
| So are names, listings, properties and inherited windows | 26,006 | 0 |
| No named file is missing | 5,396 | 0 |
| PyIceberg's scans show just the right rows, 1,772 in all | 7 | 0 |
| Without a majority no node settles anything, and each answers within 15 s | 572 | 0 |
| Every request is settled, and every node commits again within 90 s | 17,195 | 0 |
| The nodes show the same final tables, and the hashes agree | 59 | 0 |

Each record is doctored in 20 ways, and each was caught under the right promise.

### Findings

The checker found nothing. These came from reading the diskless nodes' code afterwards, and from the tests that the fixes needed.

| Seen | Shown by | Result |
| --- | --- | --- |
| A diskless node judged its cached reply on rows in which all that it did not hold was absent. A namespace that had just changed seemed to have no window, so a load could show the old one | `ReplicaVersionsTest`. The checker, run for 100 s on the old code, did not meet it: the missing row usually arrives before the read index | Fixed in `ba3eaa7`. `Rows.surely` is false if its test misses a row, and such rows now serve only to prefetch |
| Fetched rows were weighed before they arrived, so 5 s of them escaped the bound | A cache of 1 MB held 20 MB in `RemoteRowsTest` | Fixed in `ba3eaa7` |
| One answer could hold 1,024 rows of any size, and a view's may take 8 MB | The same test | Fixed in `ba3eaa7`. An answer ends after 1 MB, and the rest is asked again |
| A secured diskless node that was cut off read its rules through its host. Metrics, the list of nodes and tokens failed, one every 10 s | On a cluster, four requests took 11, 21, 31 and over 40 s. Now 1 s, as on a replica | Fixed in `434585b` |
| Every staged create got a 500, on any node, since windows were added | `SecurityTest`, and then PyIceberg. The checker created no table that way | Fixed in `3532666` |

A separate stress test ran the real cache on real threads, which the simulation does not: three diskless nodes with 20 KB to 16 MB, and 28 crashes
and partitions. Of 866,918 reads among 57,219 commands, none went back in time, missed an acknowledged command or mixed two positions.
Reading found nothing in the lock-free `Reads.sync`, `Questions.want` and `Proposer.propose`, in `Standby`, or in the batches for RocksDB.

Not covered: partitions between processes, for which frozen ones stand in; checkpoint copies, since the log stayed short; power loss, wrong
clocks, expiry, membership changes, and grants under load.
