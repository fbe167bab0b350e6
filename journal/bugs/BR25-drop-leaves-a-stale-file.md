# BR25: Trino's unregister and register lost acknowledged appends

**Found by** a model that tested 60f72f1d with real Trino.

**How it showed.** On default settings, three appends, `unregister_table` and `register_table` all succeeded, and the table was then empty.

**Cause.** Trino unregisters by a plain drop, and registers the file with the highest number in the folder. An append may write no file, and a drop wrote none either.

**Fix.** A drop without a purge goes to the table's owner and joins its queue (`Drops`). Its one command frees the name, and requires or makes a last version
with a whole file. Three other ways were weighed:

- Write the file as a load does, and then drop if nothing has changed. A hot table would never be dropped.
- Drop, and write the file before the reply. A crash between the two leaves none.
- Always make a version, as an unregister does. Spark's `PURGE` deletes by the file that it has just loaded, and would leave the new one behind.

The first build had a hole. A load that had resolved the name before the drop wrote a window's file after it, with a higher number. Such a load now takes the last file as it is.
A [register's own check](../lossy-registers.md) covers a table that an earlier release dropped.

**Tests.** Six cases of `LastFileTest` failed without the fix. `WholeTablesTest` runs Trino's two procedures.
On three real nodes, 16 tables were each dropped under 24 clients that appended, loaded and committed, half of them with a window. Each drop took 30 to 130 ms,
and a second later the newest file had exactly the acknowledged snapshots, 241 to 857 of them.

**Still open.** A tool that lists the folder of a table which is still in the catalog misses the last appends. The catalog hears nothing of such a read. The only
exact fix is a whole file before each append's reply, which is `waybill.full-metadata-log.enabled`, and costs each append the whole history. If that tool registers the file here, it is refused.

That switch was tried as the fix, on one table in memory. The 2,000th, 4,000th and 6,000th append wrote files of 110, 216 and 322 KB, and all together 977 MB, against 5 KB without it.
At 54 bytes a snapshot, a table with 60 commits a second would write 700 MB a second after an hour. After about ten hours its history fits in no file, so its appends would have to be refused,
and a table with a window shows only part of its history anyway. A file that is written later, or only for quiet tables, leaves the wrong answer possible. So the switch stays off.

**Cost.** Long histories were not measured. A plain drop may write one file of the whole history. It gets 503 while storage fails that write, and 413 if the history fits in no file, unless it has `accept-loss=true`.
