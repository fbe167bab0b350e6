# A DELETE left a file that was live twice

- **Found by** a tester, a model, in release 0.5.0.
- **Showed:** a registered table had one file in two manifests. After Spark's `DELETE WHERE id = 1`, the rows went from [1, 1, 2, 2, 3] to [1, 2, 2, 2, 3].
- **Cause:** Spark rewrites the rows of both entries, and the library removes one. `LiveOnce` took it that no parent has a file twice, which holds only for tables that began here.
  It also let one of two entries go if the snapshot merged both manifests, which the tester had not tried.
- **Fix:** a file that a snapshot removes may not be live in the result. The branch's census has a hash for each entry, so it knows the files that come twice. Only for those are the carried manifests searched.
- **Not chosen:** searching the manifests of the file's partition, which for an unpartitioned table is all of them at every compaction. A row for each twin at a register, which tables that are here already would lack.
  Removing the other entry too: a compaction may have read only one, so the writer's meaning is not certain.
- **Cost:** a commit that only removes files now needs the census too, which is taken once a day for a table. Each removed file costs a read of one note for each part of it, and none on a table's first day.
- **Test:** `KeptDeletesTest.oneEntryOfAFileThatCameLiveTwiceCannotBeRemoved` failed before, with and without a merge. `bothCan` shows the two ways out that the message names.
