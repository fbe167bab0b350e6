# Building a version without waiting under its lock

**Problem.** A commit fetched its files before it took its table's lock, but only as a best effort. Reading the code found what could
still wait under the lock: the list of a parent that had left the cache, an append's manifests after a change of definition, the manifests
of a rebased compaction, an encrypted list, a cold table's history, and the read index for inherited properties. With slow blobs
each such read holds the table for 25 ms, and one in a hundred for 150. Two exceptions of their own, `Census.Missing` and `NotAtHand`,
kept two other kinds of read out. A transaction took its locks one inside the other, up to 1,000 deep.

## Options

| Option | Outcome |
| --- | --- |
| End the try at the first read, fetch, and try again, as [40147dd did](set-aside/pure-deciding.md) | Not ported. Every read must be wrapped as an input, and a forgotten one is a 500. The signal must be an `Error`, and unwinds through code that keeps state. Even a quiet table builds twice. |
| After a miss, a dry run outside the lock | Not built. It needs the same signal, and uploads that write nothing. A quiet table builds three times. |
| Never lock, and join only if the tip has not moved | Not built. Builds on a hot table would void each other, and each void one wastes its PUTs. |
| Give the lock up at the first wait, and go on | Chosen. |

`Warehouse` and `Parallel.await` announce a wait, so no rule of a commit has to know of it, and a read that is added later is covered
too. The build finishes on its old tip and takes the locks again. It counts if no step at all has joined meanwhile, refusals included,
since `InFlightCommits` relies on one build following another. So on a quiet table a miss costs nothing more. On a hot one the void build has
read all that it lacked, however many files that was, and the next finds them in `KeptReads`. `NotAtHand` is gone.

A transaction now queues at all of its tables in one step, and runs when it is first everywhere.

## What was less obvious

- **Kept files can lie.** A build reads the list of a queued version. That version fails, its writer writes another list under the same
  name, and lands. A next build that used the kept bytes would lose rows. So they are dropped whenever one of its lanes has abandoned a version.
- **Progress.** On a hot table each build may lack something new, and files over 256 KB are streamed and not kept. After three losses
  or a lost second, a commit keeps its locks while it waits, for a second and twice what it has lost. A fixed bound would have refused for ever a commit that needs longer.
  A validated commit never does so, since a 409 and a turn get it through.
- **An overdue merge** is begun by every commit that finds the list too long. Our first version let each give up the lock, so that up to 256
  could merge the same manifests at once. We found that by reading, and did not measure it. Such a build now keeps the lock for a second.

## What is left

- `Census.Missing` stays. A census is written through the log, and a refusal uses the exception to decide that it will not take one.
- The catalog's own changes read no storage, and keep their lock throughout. An expiry still pages through a cold history's rows under it.
- A wait for working memory keeps the lock, for up to 5 s.

No run isolated what this gains in latency. It saves no CPU: [the profile](where-the-cpu-goes.md) was as flat with the old lock, which took 0.1% where the new ones take 0.3%.
