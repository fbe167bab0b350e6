# An outside check of vended keys and the archive

A model that wrote neither feature tried both at b7f7fac3, for about ten minutes. It ran secured clusters of three processes on MinIO, without load,
and each case once. Keys that a principal got were used to get, put and list in other tables' directories, `_waybill/` and the archive.

## Found

| Find | Outcome |
| --- | --- |
| `--cluster OLD --halt-running`, to go back before an earlier restore, fenced only `OLD`, which was long dead. Its successor ran on beside the new cluster, and both confirmed a create of one name | Fixed. The restore follows the notices in `replaced/` to each successor. Fencing every cluster with marks, as a takeover does, would also halt drills. `ArchiveTest` |
| The report of a restore to a time left out a table that was created and written later, and so was lost whole. It also missed a quiet table that was dropped or renamed later | Fixed. It reads the names that the later commands took and freed. `ChangedTablesTest` |
| An admin puts a table inside another, and later changes its location to part them. The outer table gets keys again, which read and write what the inner one left there | Open, in `TableDirectoriesTest`. Counting a neighbour's former directories would leave the outer table without keys for good, and also any table whose files another has imported |
| A location or `write.metadata.path` with `//` gets 503 on MinIO, where a lasting refusal would suit | Open, with no test. The cause was not looked for |

Three results followed from the design. The first two have since been [put right](archive.md#an-archive-that-has-lost-its-end).

- With its last segment deleted, the archive restored without complaint, and a confirmed drop was undone. The reported stretch of time did cover that drop.
- A second disaster before the takeover lost a confirmed create and a confirmed drop. Again only the stretch of time showed it.
- After a restore to an earlier cluster, and a disaster before its takeover, a restore without options chose the cluster that had been abandoned.
  Now both are listed as replaced, so it asks for `--cluster`.

## Held

| Keys | Result |
| --- | --- |
| `t` beside `t2`, a copy from another table, and a reader's put and delete | 403 from MinIO |
| 14 paths, such as other tables', `..`, `%2e%2e`, `*` and `s3a:`, as the location and as each of four `write.*.path` properties | Refused, or no wider keys |
| 17 locations for a staged create, another's staged directory, and a false `?staged=` | The same |
| A writer's register of another table's metadata, and a replay of another's key | 403 |
| Replays, `?staged=` and an old ETag, after a rename, a drop and a re-creation. An old ETag after a revocation | No 304, and no keys to the old directory |
| Namespaces named `_waybill` or like the archive's directory, and tables named `*`, `..` or `${aws:username}` | No keys, or no wider ones |

| The archive | Result |
| --- | --- |
| Appends, a revocation, an expiry and a purging drop, then at once every node killed and every disk deleted | All were restored, and the nodes' hashes agreed |
| A restore to before the last three | The table and the snapshot came back, and the grant stayed revoked |
| A damaged last segment, and a missing one in the middle | Refused by name. The `--to` that the gap's refusal advised worked |
| A second disaster, a second after the takeover | The commit made in that second was restored |

## Not tried

Amazon, roles, KMS keys, TLS, providers' tokens, views, keys' real expiry and an admin's register. Damaged checkpoints, pruning, an archive that is out of reach,
load during a disaster, and the runbook's `systemd-run` line and its step for disks that survive.
