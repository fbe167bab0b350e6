# A restored cluster deleted a file that a dropped clone had taken along

- **Found by** the tester `v2-return`, a model, on real processes. It is a hole in [the notice of a plain drop](restore-forgets-a-table-that-left-by-a-drop.md).
- **Showed:** after the restore point, a table took a managed table's file, left by a drop without a purge, and was registered in another catalog. The restored cluster collected that file.
- **Cause:** the notice covered only the dropped table's UUID, and the file belonged to another table.
- **Fix:** the drop also notes each directory that the table has shared with another. Its other directories stay out, so the drop of an unrelated table stops no deletion.
- **Test:** `DroppedClonesTest`.
- **Cost:** a few reads and writes for each shared directory. A restored cluster never deletes there. A drop gets 503 if the table begins to share a directory meanwhile.
- **An unread history** is missing from the index of directories, so the drop first reads it, as an unregister does. That makes such a drop slower. `theFileOfATableWhoseHistoryIsUnreadStays` failed before.
- **A history that cannot be read** has the drop note the whole warehouse, as an unregister does. That was first rejected, because one drop of an encrypted or damaged table then stops all deletions in every restored cluster, for good.
  But that only leaks files, where the alternative loses them, and `accept-loss=true` drops a table without notices. `theFileOfATableWhoseHistoryCannotBeReadStays` was an expected failure until then.
