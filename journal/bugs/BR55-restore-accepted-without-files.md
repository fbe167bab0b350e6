# A restore fenced the sound cluster, though its own files were gone

- **Found by** the tester of the operator's tools, a model.
- **Showed:** a file was deleted while the archive was off, and a restore to before that exited with 0. In a second case a refused restore was accepted once the same cluster had been restored again. Each table then got 422.
- **Cause:** the check went by the present `archive.retention`, in receipts that exist only with an archive. It found successors by one link, which each restore overwrote.
- **Fix:** a node records its horizon in the warehouse before it deletes (`DeletionMarks`), and a restore asks every cluster's marks before it fences. Successors are kept in a list that only grows, and are looked for in every location, which another tester, also a model, found missing. See [the design](../clusters-in-turn.md).
- **Test:** `RefusedRestoresTest`, `ForeignMarksTest`, `RandomSuccessionsTest`.
- **Cost:** up to two small writes for each batch of deletions, which waits for the first. That was not measured. A mark names no files, so a point can be refused though its own are whole. That refusal comes only after the download.
