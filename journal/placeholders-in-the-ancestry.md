# Placeholders in the ancestry

The [first placeholder](placeholder-snapshot.md) stopped whoever reads every snapshot. It was nobody's parent, so a reader that walks through
ancestors never met it, and took the window's edge for the table's start ([BR26](bugs/BR26-streams-start-at-the-window.md)).

## The shape

    oldest shown snapshot -> its hidden parent -> all earlier ones -> an id that nothing has        the marker, tagged

The options were weighed by reading Iceberg's core, Spark and Flink sources. Only the last two were built.

| Option | Verdict |
| --- | --- |
| Make the marker the oldest shown snapshot's parent | It changes a real snapshot. A Flink source or a validation that starts just after the true parent would fail for nothing |
| Put the marker anywhere in main's ancestry | Iceberg's expiry may then choose its incremental clean-up, which skips unreadable lists |
| One placeholder under the hidden parent's id, with that parent's own parent. This was the first plan | Two faults. If a tag shows the grandparent, a validation from there passes, and takes a hidden delete for an append. And Spark saves the oldest ancestor as a new stream's start before it reads it, so the failed stream would go on from there under Waybill's client, without the older rows |
| More placeholders behind that one, the oldest dated 1970 | Spark's changelog between two hidden times gets the oldest as both its start and its end. On real Spark it returned no rows and no error |
| **One more behind it, dated like the newest hidden parent** | Chosen. A search for a hidden time finds nothing older, and throws |

- Both are appends, since streams and incremental scans skip other operations without opening their lists.
- The parent's has its true time, so a read from any later time works. Its summary has none of the true one's keys, so no sink takes it for its own commit, and Spark cannot count its files without its list.
- A parent that has expired gets none. A new stream then starts at the oldest kept snapshot, as on any catalog.

## What else had to change

The catalog took the removal of the oldest hidden snapshot for proof that a client sees all of history. A tag on the second snapshot now gives that id away,
so the proof must also hold for the oldest that is no such parent. Python's `snapshot_by_id` and `scan` look past a placeholder.

## What no shape can do

- **Spark's changelog with an `end-timestamp` and no start** returns nothing, without opening a file, if no ancestor is that old. To stop it, some ancestor must be older than every hidden time.
  But then a range between two hidden times starts and ends at that ancestor, and is empty in the same way. Only an ancestor for each hidden snapshot serves both, and that is no window.
  The range with both ends failed before this change, and it still does.
- **A walk that only collects ids** opens no file, so it cannot be made to fail. It ends at an id that the table never had.

## What it costs

Stock clients see two more snapshots, and one more for each old ref. By its source, the monitor of Flink's table maintenance reads the list of each ancestor
that is new to it, up to its `maxReadBack`, and starts again after a failure. So with a stock client it now needs a window at least that long.
