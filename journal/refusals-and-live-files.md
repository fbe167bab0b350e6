# Refusals and live files

## The problem

A client deletes its files after a 400, 403, 404 or 409, so the catalog must know that none is live. Notes show every file that was added
or removed in the last day. For older ones it took a census of each branch and of 16 tags (`OtherBranches`). Testers then found a 400 for a file that only
the seventeenth tag had, for one of a staged snapshot, and for one in another ref's lost manifest. A 422 in doubt was no way out, because
Waybill's Java client read every 422 as "an earlier run has landed". That changed with the answer "cannot tell".

The same answer showed a second fault. The file guard said `AlreadyCommittedException` whenever any file repeated: for one of two files, for one table of a
transaction, even for a request that named a new file twice. A job that believed it lost the rest.

## 400, 403 and 404

| Option | Result |
| --- | --- |
| A census of every ref | [Tried before](bugs/G2-file-of-a-seventeenth-tag.md): 503 after 20 s with 200 tags, and still blind to snapshots without a ref |
| One census of all retained snapshots | Not built. It is exact, but a bad or denied request would have a whole history read |
| Ask storage for each file's age | Not built. It rests on a second clock, and gives a caller without a grant requests to storage |
| **"Cannot tell", unless notes cover the table's whole history** | Chosen. It reads nothing, and removes `OtherBranches` and the rules for denied callers' censuses |

Notes cover the history if the table is empty, or if its first snapshot was committed here in the last 23 hours. The list of censuses already records
that, with an entry of id 0 and serial 1, so nothing new is stored and nodes of the last release write it too.

The cost is real: nearly every table in production is older than a day, so its bad and denied commits get 422 with the same reason, and their files
stay as orphans. No work is refused that would have landed.

One bad request is sent on purpose. After a conflict, the Java client asks whether its writer's run has landed with an append that has an empty entry,
and takes the 400 for "no". My first plan missed this, and would have turned every named writer's conflict on an old table into an unknown outcome. That request is judged as the conflict that it follows.

## 409

A 409 cannot follow the same rule, since Iceberg's library retries on nothing else. It is compared with the census of its own branch, as before.

| Case | Answer | Why |
| --- | --- | --- |
| The branch has lost a manifest | "Cannot tell", in place of 503 | No retry could land, and a resend changed nothing |
| The request removes a live file and adds it again | 409, now stated as a limit | A 422 would fail at every race a transaction that lands on a plain catalog. The library's clean-up deletes no data file, and the sender has just seen that file in the table |
| Another branch or a staged snapshot has the file | 409, stated likewise | Every cherry-pick that loses a race is such a request |

I planned a 422 for the second row at first. The third row changed my mind: it has the same risk and cannot be refused, so refusing the second
would cost legal work without making a 409 safe for files that the sender did not write.

[BR41](bugs/BR41-refusal-invites-a-harmful-clean-up.md) reversed the last two rows, since a cherry-pick can be told by its summary.

## "Done"

The guard now says `AlreadyCommittedException` only if the commit is one snapshot in one table, has no other update, removes nothing, and
the branch has every one of its files. A repeat of a larger commit without a key or a run therefore gets "cannot tell", even if all of it had landed.

## Censuses that commits wait for

Two commits, each to 300 idle branches, pushed out each other's censuses for ever, since the list had room for one commit's. Counting the waiting commits would
work on one node only, and not across a resend. So the list keeps every census of the last hour, up to 4,000, besides 256 older ones. That also removed a parameter from five methods.
