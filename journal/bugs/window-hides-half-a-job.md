# Under a window, Spark publishes half of a job

- **Found by** a model, as a tester.
- **Showed:** a job staged two snapshots under one `wap.id`, and the first left the window. Stock Spark's `publish_changes` published the second and succeeded. Without a window it refuses the id as not unique.
- **Cause:** Spark counts the snapshots that it is shown. The catalog looked among the hidden ones only for an earlier publication.
- **Fix:** in the same pass, `Publication` refuses a stock Java client with 422 if a hidden snapshot that no ref names was staged under that id. A fast-forward counts too.
- **Test:** `WindowTest.aJobIsNotPublishedWhileOneOfItsStagedSnapshotsIsHidden`.
- **Cost:** a stock cherry-pick of such a snapshot by its id sends the same request, and is refused too.
- **Not chosen, and not built:** showing every unpublished snapshot. A failed audit leaves one until it expires, so they would defeat the window. A job whose snapshots are all hidden still fails in Spark with "unknown WAP ID", as does anything that needs a hidden snapshot.
