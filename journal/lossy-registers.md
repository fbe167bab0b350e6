# Which registers are refused as lossy

A register took any file for the table. The one exception was a window's file over the table that had its missing parent.

## Partial files

| Option | Verdict |
| --- | --- |
| Refuse if a table here has the rest | It misses an import from another cluster, and a register after the table is erased |
| Refuse whatever has `waybill.history.partial` | A window that hides nothing has it too, and is whole. The Java client's copies lack it |
| **Refuse whatever lists a placeholder** | Chosen. It needs only the file. Windows of 60f72f1d have the marker's id, and that release's copies are known by their lists' name |

## Stale files

| Option | Verdict |
| --- | --- |
| Compare `last-updated-ms` | A repaired register or an expiry dates the table after its source's file, so importing an untouched table again would fail |
| Require the commits of every table with the UUID | It bans a copy of an earlier version, and a loss that was accepted would be refused again at each later register |
| **Require the heads of refs, of the tables that the file passes for** | Chosen. `Predecessors` says which those are |

A later file may lack a head because it has expired there. So a missing head counts only if the file has not reached its sequence number, or has given that number to another snapshot.
On format 1 the times decide.

Commits of other kinds go by `LastChange`. Until 0.5.0 a file that showed other refs or another definition was refused only on evidence: if it was no later than the table's last commit, or if its metadata log passed that time without an entry.
Comparing the content first is what lets an untouched table be imported again. A fork whose log no longer reached back that far passed. Now [the file must show its descent](bugs/register-without-descent.md).

## Files that were never the table

A commit that fails, or that a restore undoes, leaves its metadata file in the folder. It can have the highest number and every head.

| Option | Verdict |
| --- | --- |
| Delete such files at the drop | They are what recovers the commits that a restore lost |
| Skip versions past them | Owners and receipts rely on each version following the last |
| Outnumber every file in the folder | The drop of an old copy, or of an imported table, would hide the original's newest file |
| **Outnumber those that the catalog wrote for this table** | Chosen. Only the file's name skips, and a row keeps it for replays. It protects other catalogs too. A cluster that has yet to take over does not, since it may be a drill |
| **Refuse a file past a dropped table's last** | Chosen too, for a purge, a late upload, a listing that fails or is cut off, and a drop by an earlier release |

## The way past it

A window's file may be all that is left of a lost cluster, and registering an earlier file is a common repair. Editing the marker out of a gzipped file by hand was the
alternative to a parameter, and is easy to get wrong. So `accept-loss=true` keeps what the last release could do. Stock clients do not send it, so no tool sends it unasked.
