# Checking terms, weights, admission and the S3 client from outside

A model that wrote none of them read these changes and then tried to break them on real processes: reserved terms, the growing
election timeout, replies as chunks, weights, the admission rule, the S3 client on Netty, the full-size heap and the archive.
All runs shared one busy machine, and each was made once. It found three bugs, and no lost, doubled or stale commit.

## What it found

**A node that gave up its tables under load could not admit work again.** It cancels the replies that it owes, and
`CompletableFuture.completeAsync` skips its task on a future that is done. That task also ended the request's count as starting,
so as many cancelled requests as the node has cores closed it. Admission and weights had each been tested in a model of its own,
and admission's never cancels a reply. Reading found it. The first try on processes, a cut link under 400 callers, did not show it. A
3 s pause under 900 callers did, though not as the expected 429s: the closed line counts in the node's dry runs, so it loses each
table that it is given, and `/readyz` stays 200.

| The paused node's weight, about every 4 s after the load | | | | | |
| --- | --- | --- | --- | --- | --- |
| Before | 0 | 6 | 0 | 0 | 0 |
| With the count ended outside that task | 18 | 38 | 58 | 78 | 98 |

**One slow shard of storage unseated a healthy node.** Each dry run read its own node's probe, which lives on one shard. With 200 ms
added to each of three shards in turn, another node fell to weight 0 each time, and the leader handed over. All nodes now read one
file, and the same three trials moved nothing. Going round several names was not built: about a third of every node's runs would be slow,
which is just where the rule tips.

**An odd `Content-Range` was not an error of storage.** `bytes 0-3/*` escaped as a `NumberFormatException`. This is older than the
client on Netty. The fix also refuses a length below the bytes that came, which would have cut the file short.

## Clients' records

The checker records every request and reply of creates, commits, transactions, expiries, renames, drops, registers and loads through
random nodes. It judges statuses and rows by a model of the manual, and checks linearizability, replays, files, a minority's silence and the replicas' hashes.

| Commit | Cluster | Faults, besides kills, pauses and cut links | Changes decided |
| --- | --- | --- | --- |
| `a6618de4` | Three nodes | A majority restarts alone, or behind a frozen leader; a disk goes back past a vote; restarts in a storage outage; all stutter | 19,480 |
| `b2a2b53c` | Upgraded from `6335daf`, a node at a time | Those restarts with one and two new nodes; then a voter is added while another is down | 14,451 |
| `b2a2b53c` | Five nodes, with authentication | Most of the first run's | 7,888 |
| `59991859` | Each node sees one core | A flood from 1,500 callers, some impatient, during each fault | 9,298 |
| `f3a6ef93` | 400 MB heaps, the optimizing compiler | 2,999 commits in flight at a kill; a checkpoint copy; a change of voters | 15,481 |

All 55,796 loads were linearizable, and after each of 335 looked-up 429s the key was unseen. Every node served again after every fault.

The checker was written for an earlier release, and its model was changed in four places, after the first runs had disagreed with it:
the outcome `cannot-tell`; that answer for a missing table; the default rebase of commits that name a run; and a lower run number, which
lands if the branch lacks its writer's highest. Seven disagreements remain. Six are look-ups on nodes of `6335daf`, which show "cannot tell" as a
refusal with 422. One is "cannot tell" for an old epoch after the highest had expired on another branch, where the model would let it land.

## Other trials

| Trial | Result |
| --- | --- |
| Every disk is lost under load after other faults, three times in a row, each with a restore from the archive and a takeover | 44, 3 and 11 commits were lost, from the last 0.14 s at most. Their keys got 422, and 1,142 kept ones were replayed. None of 1,037 confirmed drops was undone. Serving again after 21 s |
| A backup from term 1,005 is restored, and a majority then restarts | It serves, and the hashes agree |
| 3,600 loads of 200 tables with 0.4 to 0.7 MB of random properties, through a 32 MB `ReplyCache`, with re-creations and a kill | All right |
| Storage is slow for all (up to 600 ms median), fails half or all requests, or throttles, for 25 s each, with three idle nodes and with two | No weight or leader moved |
| 110,000 calls to a mock that spoils 30% of its replies in 19 ways, while callers are interrupted | No wrong bytes, false absence, unstored upload or second deletion. No connection or place in a window was left, and Netty reported no leak |
| The leader freezes after a quiet time; after all have stuttered | Reads resume after 0.63 s; 0.94 s |
| Nodes whose JVM is told that the machine has 1 GB; nine overrides of the heap, the cores or the collector | They start. An idle node takes 280 MB |
| `waybill --version` on a machine of 125 GB | 231 MB, against 131 at `6335daf`. 1.1 and 1.4 s, against 1.1 |

## Left as it is

- A follower that restarts while it cannot reach the other follower skips terms, and so causes an election under a healthy leader. Reads stopped for 0.5 s.
- A bare, empty 200 to a deletion counts as success. The file then stays.
- From reading only: a request that leaves an owner of weight 0 is not treated as a suspect. So one that makes a node slow
  without silencing it could go to each node in turn with its full memory.

## Not tried

Real S3, TLS to storage, or a host with several addresses; a real limit on memory; a slow disk; wrong clocks; the peak's load;
non-voters for long; histories long enough to test standbys, which ran only as the loads happened to use them; and guessed manifests,
which were read but whose names the checker does not use. The rolled-back disks also lacked entries, so their marks may have given them away.
`ForgottenVoteTest` has the case in which only a vote is lost.
