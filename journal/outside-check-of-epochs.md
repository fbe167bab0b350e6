# An outside check of epochs and upgrades

A model that wrote none of the code tested [epochs](epochs.md), [upgrades from one release back](one-release-back.md), the handover of a stranded leader and restored tables outside the warehouse.
All runs used the unchanged programs as processes, with a proxy on each way to storage where a cut was needed. The machine was shared, at a load of up to 240 on 32 cores, so no time here is a measurement.

## The record

Several clusters ran on one warehouse, and each had clients that never stopped. They sent appends, transactions and changes of properties, under keys dated from 20 s back to 200 s ahead.
They also resent what other clusters had landed, and at each turn swept the newest of those keys. The checker asked four things:

- No key has two snapshot ids, or two first answers of success.
- No request gets 400, 401, 403, 404 or 409, since every one was sound.
- The clusters' commits form the expected turns, and do not interleave.
- The last cluster has every commit that it acknowledged.

## What broke

Both were leads from reading, and neither showed under the load above, which had one location and looked at no deletion.

| Find | Without its trigger |
| --- | --- |
| [`--keep-files` turned deletions on](bugs/going-back-deletes-at-once.md), on the way back from a drill that had only claimed. Two runs of two | Held when the drill had taken over fully |
| [A backup that was restored without the first location fenced nobody](bugs/restore-without-the-first-location.md), and one key landed on two clusters. One run, and the in-process test | The archive's restore halted the old cluster. That run showed the other half: it came back as a writer |

Both scripts hold since the fixes.

## What held

| Tried | Seen |
| --- | --- |
| Three nodes run, and a backup is restored with `--halt-running`. A drill from its archive takes over while that cluster is paused and cut from storage. The operator goes back to the first | Six runs: three with 0.5.0 as the first cluster, which came back upgraded, and one with `raft.mark-every-commit=false`. Four turns each, and about 1,000 keys. Without `--halt-running` the restore and the takeover were refused |
| A restore from the archive is killed in its wait, and run again with `--to` | The second took epoch 2 |
| A restore is paused after its claim, while another runs whole, beside a cluster that is cut from storage | The paused one gave up. The old cluster's last read was 36 s before the new one's first commit |
| Two restores at once | One cluster served |
| `up --restore` twice in a row, beginning with a cluster of 0.5.0 | The first cluster's key was replayed each time |
| Principals are removed on the live cluster, on a drill, and after the drill's claim | The drill got 422. The other two stayed away, on the way back too |
| The live cluster saves a backup after a drill began, and the drill takes over and expires a managed table | The backup's file stayed for the 150 s of the run. Without that backup it was deleted |
| A table outside the warehouse, and one with a file there | Loads got 422, commits 503, and known keys their outcomes |
| Clusters of 0.5.0 with a past are upgraded: restored without a takeover, a drill that took over, one that was gone back to, and one that 0.5.0 restored over an epoch | Each went on taking commits |
| 0.5.0 is upgraded one node at a time, with one step back, under 14 faults: kills, power cuts, an empty disk, cuts, pauses and outages | 6,661 operations and 5,201 snapshots passed an earlier tester's checker of keys, histories, loads and events. Format 4 came only with the last node |
| 0.5.0's Java and Python clients through such an upgrade, with six kills | 169 and 116 commits, none failed, and the tables had exactly those |
| One node of this release beside two of 0.4.0, back to 0.4.0, and then two beside one. Also all at once after a kill | Only the majority served. The new node logged what to do. Nothing of 620 and 177 commits was lost |
| A stranded leader of this release, among five voters of both releases | It handed over within 7 s, also to a node of 0.5.0. If the voter without storage runs 0.5.0, it reports nothing, and commits stall as they did in 0.5.0 |
| `move-leader` 22 times, with storage slowed by up to 8 s, and 12 times under load | No false failure. From reading, one needs the new leader to stay unready for 3 s, since it is asked again in its own term |
| `./waybill faults`, once with its defaults, before the two fixes | All 15 promises held through 37 faults. Its own process had grown to 9.7 GB by the final check |

## The tests that these changes edited

The deleted tests covered only deleted code, and the edited ones are as strict, but for two. `FilesAfterATakeoverTest` and `KeysAfterATakeoverTest` used to show that a cluster notices by itself a successor that
0.4.0 made. Now they call a takeover first. That follows the product, which has lost that check: until the takeover, such a cluster can land its successor's key again. Only the changelog's step guards it.

## Left open

- A drill or a restored cluster answers 401 or 403 to a principal that it does not know, whose commit may have landed on the other cluster. Not tried.
- After `table accept`, a table whose location is outside the warehouse loads with 400, though the refusal offers to serve it as it is.
- A new node beside a majority of 0.4.0 names the cause only in its log. Its status calls the others unreachable, and points to `trust-disk`.
- Once in six runs, the paused cluster's node had exited 5 s after it resumed, while still cut from storage. Its log was not kept. It answered nothing meanwhile.
- Not tried: departures across turns, directory warehouses, and wrong clocks during a claim.
