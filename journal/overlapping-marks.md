# Overlapping a commit's marks with its files

## The problem

A commit waits for storage twice in a row: for its files, and after the log has it, for a majority's marks. The second wait is about 35 ms of a median of 200 with slow blobs
([measured here](cost-of-safe-defaults.md)). If the two could run side by side, it would all but vanish.

## What we tried

`ledger/model/overlap.pml` follows one commit until the power fails. Any disks may then forget it, and any majority may return. Today's order passes, with three voters (5,746 states) and with five (523,394).
Each way to overlap breaks something:

| Way | Counterexample |
| --- | --- |
| Append and mark the entry while its files are written | The owner dies before a file lands. A majority holds the entry, so it commits, and the table names a missing file |
| Write the mark ahead, and append once the files are there | The power fails between the two. No disk has forgotten anything, yet none reaches the mark, and the cluster never serves again. No acknowledged commit is lost, but under load nearly every power cut would need a salvage |
| The same, and give up a mark that no voter's log reaches | Every disk goes back, and an acknowledged commit is gone unnoticed. This is vouching under another name, which [is off for that reason](bugs/BR43-every-disk-goes-back.md) |

The last two are one flaw. A mark that is written before the sync looks the same whether the sync never happened or was forgotten, and a node must treat both alike.

## A fourth way, by reasoning only

The entry could be a tentative one that is marked while the files are written, and a second entry without marks could confirm it. If a rollback took the confirmation, the next leader would look for the files and decide again.
We did not model it, since it gains nothing on a busy cluster. The log commits in order, so the confirmation waits behind other commits' entries, and those wait for marks. To pass them it would need a second log.

## The decision

Not built. What can be had safely is a shorter wait around the mark, and [a mark for each round](a-mark-for-each-round.md) spent that on fewer rounds instead.
