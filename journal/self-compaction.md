# A transaction that compacts its own files

## The problem

A compaction states the sequence number of the snapshot that it read. Inside a transaction that is an earlier step's number at the first try, and a retry does not renew it.
Once a rival has overtaken the transaction, its other files move up, and its deletes reach the wrong rows. [An outside check](outside-check-of-hot-tables.md) found that, and had it refused at every try.

## What lands now

If one step added all the replaced files, and the new ones all state one number, they get the number under which that step has landed. They then meet exactly what their inputs met,
so nothing has to be guessed about the writer. Rows that fall behind only position deletes need no change.

| Other ways, weighed by reading | Why not |
| --- | --- |
| Give inputs of several numbers the highest | An older file's rows would escape the equality deletes of a rival |
| Add to the stated number what the transaction has moved by | A retry does not say where its first try stood |

So a compaction whose inputs come from several commits, or from another compaction, is still refused where it falls behind.

## A loss that the refusal had missed

A random test was written to check the new rule. It makes transactions of two to five upserts and compactions, lets one to three appends overtake them, and compares the deletes that reach each file with a model.
In 93 of 1,000 seeds the transaction landed with a file that met deletes from before its rows. Six were traced, and all had one cause, which was older than the new rule:
the check ran only where the catalog made a snapshot's list again, and these retries had sound lists. Their snapshots landed as sent, as they would on a plain catalog.
The earlier tests all had two steps and one rival.

Every step now passes through the rule. Of 200 seeds, 134 landed with the right deletes and 66 were refused. The suite runs the first 30, four of which had shown the loss.
