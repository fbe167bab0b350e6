# A restored cluster deleted a file that a dropped clone had taken along

- **Found by** the tester `v2-return`, a model, on real processes. It is a hole in [the notice of a plain drop](restore-forgets-a-table-that-left-by-a-drop.md).
- **Showed:** after the restore point, a table took a managed table's file, left by a drop without a purge, and was registered in another catalog. The restored cluster collected that file.
- **Cause:** the notice covered only the dropped table's UUID, and the file belonged to another table.
- **Fix:** the drop also notes each directory that the table has shared with another. Its other directories stay out, so the drop of an unrelated table stops no deletion.
- **Test:** `DroppedClonesTest`.
- **Cost:** a few reads and writes for each shared directory. A restored cluster never deletes there. A drop gets 503 if the table begins to share a directory meanwhile.
- **Still open:** the drop goes by the index of directories, which lacks those of a history that the catalog has yet to read, or cannot. Noting the whole warehouse then, as an unregister does, was rejected:
  one drop of such a table would stop all deletions in every restored cluster. Reading the history during the drop was not tried. `theFileOfATableWhoseHistoryIsUnreadStays` is expected to fail.
