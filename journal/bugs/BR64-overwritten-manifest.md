# BR64: a writer can overwrite a committed manifest

**Open,** rank 2.

**Found by** a model, comparing the manual of 60f72f1d with the promises.

**How it showed.** A principal with `write` commits a sound manifest, and then replaces it in storage with one that names another table's files. Readers follow the new one.

**Cause.** The catalog checks a manifest once, at its commit. The storage access that it gives for `write` allows overwrites.

**Why it stays.** Readers take a manifest from storage by its path, and Iceberg keeps no hash or version of it. So the path must be one that its writer cannot write twice. These were weighed.

| Option | Against it |
| --- | --- |
| Sign only conditional writes, as for `append` | `write` may delete the manifest and create it again. Engines must delete manifests to expire snapshots |
| The same for managed tables, where nobody may delete | `write` may set `waybill.managed=false` first |
| Refuse to sign a committed manifest's path | A signature from before the commit is good for 15 minutes, and vended keys need none |
| A policy that demands `If-None-Match` of vended keys | Clients that hold keys would have to send it themselves, and deletion defeats it too |
| Serve copies, in a directory that writers only read | This would close it. Every commit would copy its manifests |

**An unfinished attempt.** The last option needs no collector: delegated access can deny only *writes* to the names `wb-m-*.avro` and `wb-snap-*.avro`, and still allow deletion.
That was built, with each standard commit landing on copies of its checked list and manifests. It had not passed its tests, and was left out.
It would not cover manifests from before it or from a register, nor those that `OrphanedSnapshot` takes for its base's.

With copies made for every commit, 9 of the 54 cases of `ManagedTablesTest` fail. The causes are read from the failures and the change, and were not traced.

| Cases | What fails | Likely cause |
| --- | --- | --- |
| 6 | Storage keeps other files than the table reaches, writers' manifests among them | No snapshot names an original any more, so no expiry finds it. It waits as a discarded file |
| 1 | A dry run's report lacks a writer's manifest | The same |
| 1 | An erased row's file goes two hours before the test's worst case | Not found |
| 1 | A snapshot that lists an expired one's manifest gets 422, not 409 | Not found |

It stays out. It changes which files every delegated commit lands with, and when they are deleted, and two failures are unexplained.
It also binds no writer that has keys of its own, so the bug would stay open.

A reader with delegated access cannot open the foreign files, since its own access covers only the table's directories.

**Test.** `ConfinedWritersTest.aManifestThatIsOverwrittenLaterBringsInNoForeignFile`.
