# Fault tests: how they check, and what they found

The checker was written from the promises, before the catalog existed, and shares with it only header names and
the format of keys.
[figures-from-the-manual.md](figures-from-the-manual.md#promises) has later figures.

## Decisions

**Record on the wire.** Three kinds of client had to be checked, two of them libraries that retry inside. Wrapping each
would record what it believed, and miss a 409 that its own retry hid. So all go through one proxy, which records each
copy of each request and can lose, hold or repeat any of them. It keeps waiting after the client has timed out, so the
history also has replies that nobody saw.

**Rows only grow.** To allow for deletes, the checker would need a model of each operation. Instead an overwrite reads a
partition and writes it back with one more row, and a compaction copies rows. Then "each acknowledged row is there once"
also catches an overwrite that wins on a stale base, and a compaction that is rebased wrongly.

**No search for a linearization.** Sequence numbers already order a table's states. So the test is one pass: whatever a
reply showed is a floor for every later request.

**History from sightings.** Expiry runs during the load, so the final metadata has only the last seconds. Every snapshot
in every reply is kept, and those must form one chain.

**Changes without a snapshot.** A repeated snapshot is stopped by its id and by its files, even if keys are broken. So
the load also raises counters in properties, and creates, renames and drops tables. That is what catches the planted
`KEY_APART` bug as a different outcome, and `UNRECORDED_REFUSAL` as a refusal that landed: a stale commit stays stale,
but a drop that came too early does not.

**Switches in a mapped file.** A control port cannot reach a node that is frozen or yet to start, and the only-witness
case needs a node to start inside a partition. A polled file needs an acknowledgment before a cut can be timed. A file
that both sides map needs neither.

**A planted bug is searched for.** A fixed count of faults (2 to 8) took four minutes and could still miss. Checking the history
during a run would need a second checker, since the real one reads the final tables. So runs are short, and repeat on new clusters
until the real check reports the promise. In two searches on a busy machine, nine of ten bugs were found by the first run.
`KEY_APART` leaves the least evidence, 2 or 3 violations a run, and the others 8 to 93. The one miss was a run that ended in the S3 SDK's
`NoSuchKeyException`, most likely from a deleted manifest list, which the reader now looks for first.

## Bugs in the catalog

| Found by | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| Seed 1, the first full run | 1,309 acknowledged rows lost. Three times an append landed with no parent, on an empty manifest list. | A lane's queue was cleared between one step's reading the tip and joining the queue. The next step saw a head whose rows were in no overlay, and took the missing snapshot for an empty table. The head then landed, so the condition held. | `e8e77b1`: the queue is one unbroken chain, and a head without its row fails the attempt |
| The same history; no promise broken | Loads waited 20 s and commits over 30 s. The backlog took 45 s to drain after the load had stopped. | Losers that never came back each held a turn, and loads on a shared connection were taken for theirs. The backlog made more losers. | `e8e77b1`: waits and lapsed turns are bounded |
| Seed 1, a long partition | A cut-off node left 36 requests unanswered for over 15 s. | Waits for a turn, a twin, a predecessor and the log added up. | `500bfa2`: one limit on a request |
| Seed 1's timings | A planned stop under load took 15 to 20 s. | It waited for its own requests. | `500bfa2`: it hands them on |

Every reply in the first bug looked right, and the replicas agreed. Only the rows and the chain of parents showed it. It
came each time just after a node returned with a backlog of duplicates.

## Bugs in the harness, and wrong guesses

- Every overwrite was refused at first, rightly, since appends kept changing its partition. Overwrites now have a quiet one.
- The load stalled for up to minutes, so some faults met no traffic, and two runs failed for want of a commit. Iceberg's
  expiry leaks streams, and the first guess was an empty S3 connection pool. Changing the S3 client did not cure it. A
  thread dump showed the cause: two expiries of one table delete each other's manifests, and Iceberg retries each
  missing one with sleeps, on the pool that all commits share. Operations now use their own threads. For a while a
  table also had one expiry at a time, which took a race out of the load; now they race again, and a clean-up that is
  still retrying after 20 s is interrupted. Runs that were stalled this way were abandoned unchecked, and their seeds run
  again.
- Waiting for a commit scanned the whole history every 20 ms, which was half of the harness's samples in a profile.
- Two runs of 87 faults filled a 4 GB heap and died unchecked. The JDK's HTTP server keeps a connection and its buffers
  if the handler closes it without a reply: 8,319 of them after 100 s. The proxy now throws instead.
- The checker at first accepted any refusal that was final. A catalog that answered 400 to sound commits would have
  passed, so that is now a failure.
- With 512 MB between checkpoints, no run ever truncated its log. `--cramped` does.
- An old disk was always a copy, which the guard knows by its inode, so the progress marks were never needed.
  `WITNESS_ROLLED_BACK` puts the old bytes into the same files.
- Filling a real disk did not halt a node in 90 s under load, presumably because RocksDB allocates its files ahead. When
  it was restarted on that disk it stopped with "No space left on device", and with space freed it rejoined and nothing
  was lost. The harness's own fault limits the size of files, which fails the next write.

## Failover

A killed leader is replaced sooner than a frozen one, since its connections close: in two logs the new term began about
120 ms after the others saw it go. Yet at 720 appends a second on 8 cores, the gap after a kill was the longest, up to
4 s. Those trials come first and each restarts a node, and the machine's load average was about 20. At 240 a second the
gap was at most 383 ms. The cause is inferred from that, not from a profile.

A new cluster that meets 720 appends a second at once took up to 50 s to clear its backlog, because clients that
time out after 3 s add to it. In the first such run 394 of 180,000 appends were never acknowledged. The harness did not
yet keep their replies. Most likely they gave up after their minute in that backlog. It did not recur in two more runs,
one of them on the same build.
