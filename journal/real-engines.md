# Testing with real engines

**Problem.** Spark, Flink and Trino cannot share a class path, a streaming job has to be killed for real, and a manual's
snippets rot unless something runs them.

Each engine is a process that takes statements on its standard input, set up from `docs/operating/engines.md`. A Maven module for
each does no more than resolve its class path. All run on JDK 25, with Hadoop's client at 3.4.3, so no second JDK is
needed. Trino runs on its own Iceberg 1.11.

## What they found

| Finding | Outcome |
| --- | --- |
| Flink closes a catalog as soon as it has loaded a table, and then serializes the table. Our client may need a request for that, to get a metadata file, so a second INSERT failed on a closed pool. | Closing the client now closes idle sockets and leaves it usable. |
| Trino sends a key but never resends. We had assumed that it behaved as Spark does, but resending a keyed POST arrived in Iceberg 1.12. | No catalog can mend that. The manual says to put HAProxy in front, and the test does so. |

## Making the shared-table test bite

Its first form gave stock clients a follower's address and killed the leader. It passed at once, and showed little: at a
few commits a second, the leader need hold nothing when it dies. Now leadership moves to the table's owner, which is frozen
for 300 ms and then killed. Stock clients go through a balancer that drops one in ten replies to commits that landed,
9 to 18 in a run. That is what exposed Trino, in all three runs. Its replies are still dropped, behind HAProxy.

## Traps

- Alluxio, which Trino's connector pulls in, has version ranges that send Maven to five other repositories. It is excluded.
- JUnit's parallel pool starts another test whenever one waits for a future. On two cores it had a dozen engines up at
  once, until its size was capped.
- The shared-table test twice hung in its clean-up, with all its checks passed. It killed the crashed engines a second
  time, and `Process.onExit` then polled a pid that was in use again. It now leaves ended processes alone.
