# Epochs, in place of inferring who holds the warehouse

## The problem

Up to 0.5.0 a restored backup fenced nobody until its takeover, and a drill from a backup was the same commands. So a cluster had to work out
afterwards whether another had run in its place. It went by storage's times of the last marks, a hash of the others' marks, and the first holder that it had seen.
[Each of those](clusters-in-turn.md) had mended one bug and left the next:

| Seen on real processes, by models as testers | Cause |
| --- | --- |
| A backup was restored beside its live cluster. One key landed on both, and a strict commit got 200 from each | Nothing stopped two writers |
| A suspended cluster resumed, and answered its stand-in's key with another snapshot, in 2 of 2 runs | One late mark moved the time of its stop |
| A drill that stopped while the live cluster was down cost that one its unsent keys, and a principal | It left the same marks as a successor |
| Nodes that could not list storage went on as if nobody had replaced them | The evidence was only in a listing |

## The decision

A cluster is the writer of an epoch, or a drill. Every restore takes one path (`Founding`): it builds its store aside, claims an epoch unless it is a drill, and only then lets the
store appear. `StandIns`, the hash, `first-holder/` and the rule about later holders are gone, and so is the guess that a cluster before its takeover may be a drill, for which its drops left no newest file. The records of deletions, holds, early keys, departures and revocations stay.

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How is an epoch claimed? | Write a name of one's own, list, and give up if another is as high | `If-None-Match` on one name: `FileIO` has no such call, a directory and each foreign store would need their own, and a gateway that ignores the header fails silently, so it would need a probe too. One register that the last writer wins: a write that lands twice gives the warehouse back to an earlier holder |
| Who wins a tie? | Perhaps nobody. The operator runs the command again | The higher id: a claimant that was paused would then end a cluster that has long served |
| How does a node learn that its epoch is over? | It reads its own end, by name | Listing the claims each second: a listing costs twelve reads on S3, and nodes need no right to list. Reading the next number: a cluster that began empty has none, and a claim that died would stop a sound cluster |
| Why both an end and a notice? | The notice halts, 0.5.0 knows it, and the operator deletes it to go back. The end is for good | The list of successors alone: it is rewritten, so a late write can shorten it. It still ends epoch 0, where any line will do, and tells of what 0.5.0 did |
| Where is the wait of 30 s? | In the restore, before the store appears | At the first start: every node, and every restart during the wait, would have to know when it began. At the takeover, as before: an old node that is cut off answers reads while the new cluster commits |
| Does a cluster that begins empty claim one? | No. It shares no table or key with another | A test node with production's settings would halt production |
| What is a cluster that the operator goes back to? | A drill, until it claims an epoch | Claiming by itself once the notice is gone: a script or a rule that deleted the file would then halt the live cluster. Refusing to start: it needs a running log to record its claim |
| What does a drill answer to a change? | 422, "cannot tell", recorded under the key | 400, 403 or 409: the sender would delete files that may be live on the other cluster. That goes for a drill's own refusals of bad input too. 503: clients would resend for ever |
| Where is that decided? | In `Catalog`, from a flag that the lease keeps | As a condition of each command: one more row in every commit, and `table accept` would need an exception in the ledger |
| Does the claim also allow deletions? | No. `cluster take-over` still does, and is now instant after a restore | One step: purges would run before the operator could undrop or unregister. `--keep-files` gives a drill the same pause |

## Why it is safe

It assumes that a listing shows every write that has returned, and that clocks measure 30 s about rightly. A claim checks the first on its own file, and lists again after its wait.

1. **No two winners share a number.** Each writes before it lists, so of two claimants at least one sees the other. With equal numbers, that one gives up.
2. **A winner ends every lower winner.** If the lower had not been in the higher's listing, it would have written later, seen the higher, and given up.
3. **A winner ends every cluster that claimed nothing,** since those have background marks. So is each that the restored rows or the archive name, [even if its marks are out of reach](bugs/restore-without-the-first-location.md), though step 5 does not cover that one.
4. **An end stays.** Claims and ends are only ever created, and only their names count. So late and repeated writes change nothing.
5. **An ended cluster is silent before the winner speaks.** A node serves only within 30 s of asking storage, by both of its clocks. The winner waits that long after its last write.
6. **The winner knows what it lacks.** Only after the wait does it read the early keys, and date the bound before which unknown keys get 422. So a key that an old cluster decided is known or refused.
7. **The same holds on the way back.** A cluster whose notice was deleted finds its end before it judges a key, and becomes a drill. Its next claim is steps 1 to 6 again.
   A command that it had under way is covered by the bound, which is a condition of every keyed command.

| Case | Outcome |
| --- | --- |
| A restore dies before its notices | A claim that fences nobody. The old cluster goes on, and the next claim takes a higher number |
| It dies later | The old cluster halts, and no store exists. Run it again |
| It dies between placing the store and naming the cluster | The node refuses to start. Before, it would have begun a cluster that fenced nobody |
| A claimant is paused, and another wins meanwhile | It gives up at its next listing. Its late notices can halt the winner only if that existed before, as a drill. That costs a second takeover, and no answer |
| The nodes of one restore start apart | The epoch is a row of the restored store, so they get it with the rest. A drill is also known by its negative id |
| Two warehouses in one bucket | Each has its own `_waybill/marks/`. A cluster with several locations claims in all |
| A directory warehouse is not mounted | The restored rows name its seal, and the claim fails without that file |
| 0.5.0's command restored the store, and this release starts it | It has no claim, and so is a drill |

`EpochsTest` runs three claimants in 500 seeded orders, with deaths and with any write landing again at any later time.

## On real processes

One run of each, on the local blob service:

| Case | Result |
| --- | --- |
| Three nodes under load are suspended with writes to storage held back. A backup is restored, takes a key and stops. They resume | All three halt. Of 585 resends of the key, none got 200 |
| The same, with their notice deleted before they resume | All 372 resends got 422, and so did a new key. After a takeover of 39 s, new keys landed on each node and the old one still got 422 |
| A node of 0.5.0 runs, and this release restores its backup | Refused. With `--halt-running` the node halted. Gone back to, it refused the successor's key, and took commits after its takeover and its upgrade |
| A drill of 0.5.0 is upgraded, or a cluster of this release is gone back to after a takeover by 0.5.0 | Each is a drill |

## What went wrong on the way

- **Empty nodes halted.** Nodes whose disks were lost join their survivor's cluster by its id, and later follow its restore. Once a backup's restore wrote notices, they halted first.
  `EmptiedDisksTest` showed it. A restore from the archive had had the same flaw. A node now heeds a notice only once its log has an entry.
- **One lease was not enough.** The first plan had the notice's lease stand for the epoch too. But the operator can delete the notice while a node sleeps, and that lease then never fails.
- **A running node can see its end before its notice,** since it reads them apart. Had it recorded the gap then, it would have had nothing left to learn on coming back. It now reads the notice again first.
- **The bound on keys lost its margin.** For a cluster that comes back it was first the ledger's time, since a drill refuses every key anyway. With the drill's refusal taken out to see tests fail, a key that was
  1 s ahead landed again, as it would have on a node of 0.5.0 in the same cluster. The margin of 3 s is back.
- **The row was first to be written by the restore.** Finding the claim at the first start instead needs no edit of the store, and also catches a warehouse that was changed in between.

## Costs, and what is left

- Every restore waits 30 s, where a backup's waited for nothing and the archive's for 3 s. The takeover has lost its wait, so `up --restore` takes about as long as before, but its nodes serve later.
- Each node reads one more small file a second, or two once its cluster has a number. A commit reads a flag and two clocks.
- A drill's takeover always searches every table again. The hash had spared that when no other cluster had run.
- The row of the epoch waits for no cluster format. A node of 0.5.0 ignores it, and so behaves as 0.5.0 did: in a mixed cluster that has come back, it takes commits once it has widened the gap.
- Nothing records a successor that 0.4.0 made, once its notice is deleted, or a backup that 0.5.0 restored and that never took over. A takeover covers both, since it claims an epoch, and the changelog asks for one.
- A warehouse that is a replica is another warehouse: a claim there stops no cluster that reads the original.
