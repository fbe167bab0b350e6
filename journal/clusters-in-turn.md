# Clusters that use one warehouse in turn

[Epochs](epochs.md) have since replaced the hash and the rules about who has run. The marks of deletions and holds remain.

BR54 to BR58 had one cause. Each cluster went by a stand-in for what the others had done: its own restore time, the present
`archive.retention`, one link that the next restore overwrote, and holds in its own rows. [The storage format](../docs/internals/storage-format.md#other-clusters)
lists the marks that replace those. `Succession` reads them into the ledger's `Gap`, and searches, keys, revocations, departures and orphans all go by that.

## Choices

The tester who found the bugs, a model, proposed the marks. Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When does a takeover search again and refuse keys? | With `--halt-running`, or if the other clusters' progress marks differ from a hash that was taken when this log began. Those move under every release | At every takeover: the runbook's own would search every table twice under load, forget each `table accept`, and refuse sound keys. By deletion marks: earlier releases leave none, and they say nothing of keys |
| How is the bound on keys raised? | By a row that every keyed command has as a condition. A key under the bound is sent with a condition that cannot hold, so it still finds its own record | A command that changes `Position`: a node of 60f72f1d would not apply it alike. A check before proposing: a node that lags would miss the bound |
| When is it raised? | Before the notice and again after the wait | Only after the wait, as proposed: clients resend as soon as the old nodes halt, 30 s earlier |
| When does a replaced cluster learn that it is back? | Before it serves, from `successors/` | At its takeover, as proposed: it serves before that, and the operator has deleted the only notice |
| Where do two histories part? | Each mark carries its cluster's descent | An `origin` mark that names a parent: a backup does not say which cluster saved it |
| Which deletions refuse a restore? | Those that the restored rows have not yet seen | All: a cluster that once went back past the retention could never be restored again |
| Whose holds bind a cluster? | Those in the warehouse at its takeover or return | All at all times: a save on a drill would stop the live cluster's deletions, and each horizon would need storage |
| Which cluster does `--to` mean? | The one that is not replaced, and it is refused if that did not serve then | Choosing by time: two clusters can have served at once, and the command fences one for good |

## Wrong guesses

- Holds were first copied to the warehouse by a scan of their rows every 2 s. In `DamageTest` that scan met the damaged block before the save did. A save now writes its own hold, and the janitor, which reads those rows anyway, copies the rest.
- A returning cluster first slept, and then took the ledger's time for the bound. Just after a start that time can lag, and a key that was one second ahead was applied again. The margin is now added to the time.
- The hash first covered only the background marks. Those lag, so a takeover could miss that the old cluster had run on: 2 of 45 seeds of `RandomSuccessionsTest` gave a key a second outcome. It now covers the marks that commits wait for too. A cluster that vouches leaves none, so up to 3 s of its commits can go unseen if it stops just as the new one begins.
- Refusing a time before a restored log's first entry seemed to close BR58. A time at which an undone successor served has the same answer, and is now refused too.

## What is left

- Two clusters that run at once do not know each other's keys until one takes over. To close that, a drill would have to refuse every key, or both would have to decide keys in the warehouse.
  Reading the live cluster's archive would not do: it trails, and the live cluster can decide a key after the drill has. Refusing every key would also refuse the `table accept` that a drill needs, and deciding keys in the warehouse puts
  a conditional write into every live commit. Neither was built. Each cluster applies the key once, so no table has its rows twice. `KeysAfterATakeoverTest` has the expected failure.
- A drill learns of the live cluster's deletions every 2 s, so for that long it can serve a table that has just lost a file. It takes no part in that cluster's locks.
- A cluster that never ran this release has left neither deletion marks nor holds. Its receipts still count.
- Marks compare times. If one history undrops a table that another purges, a hold does not keep its files. The table is then refused, and not served.
