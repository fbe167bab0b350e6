# The simulation asked the file guard for more than its day

**Seen.** Once other changes had shifted its random numbers, seed 42 of `SimulationTest` ended with a row twice on a branch.

**First guess, wrong.** One of the new rules had broken the file guard. The trace showed that none took part.

**What happened.** `main` compacted a file, and `side` kept it. 24 hours and 2 minutes later a job loaded the table, and appended that file to `side` again, under a new key and with no assertion.
Another client dropped `side` first, so the append began a new `side` on `main`, which had the rows in the compacted file. The guard's note of the rewrite had lapsed after its day, as the manual says.

| Option | Verdict |
| --- | --- |
| Remember rewritten files for good | A row for every file that was ever compacted, against a case that takes a hand-written caller |
| Excuse the doubled row in the checker | Every later snapshot of that branch would need the excuse too |
| **Let the job pick no file whose rewrite is over a day old** | Chosen. It already avoided the like case of a rollback. No check changes, and files that were rewritten within the day are still picked |

## A second fault of the model, on the same day

Seed 13 with windows faulted a load's 422 after a restore. The table had lacked an old snapshot's list, so the refusal was true, but an expiry mended the table before the reply arrived.
The checker judged every earlier version by whether the table was checked *now*. It now keeps that for each position of the log. The seed failed before that change and passed after it, on one commit of the product.

## A third

The checker had been told that a simulated table is shown no property but `gc.enabled=false`, since its clients send no totals. But the catalog counts the totals of a snapshot that it rebases.
In seed 94 that was an equality delete, so the reply rightly showed merge-on-read. The checker now requires those modes exactly when main's summary counts equality deletes, and still allows nothing else.
