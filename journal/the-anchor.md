# An anchor does not make stock expiries safe

Iceberg's Java library has two clean-ups. The incremental one deletes whatever an expired snapshot marked as deleted. The reachable one looks for live files
first. From 1.10 on it runs if the table has a snapshot off main, or lost one during the expiry, and before that if there are two refs.
An *anchor* is an empty, tagged snapshot off main that the catalog only shows. It was built, run and taken out again.
[BR37](bugs/BR37-expiry-deletes-a-file-that-came-back.md) has the rule that stayed.

## What was built

- Only replies to the Java library had it, and only while the table kept a snapshot that was not an append. A flag on each chunk of history told that, so
  nothing was stored, and old and registered tables were covered. It may vanish during an expiry, since a lost snapshot off main counts too.
- It had `"manifests": []` and no list. A real list has no safe life: an expiry deletes it when the anchor goes, and so does the orphan clean-up of a client that is not shown it.
- Commits' replies had it too, since the library ignores a load of the metadata file that it holds. Replays had it spliced into the file's text.

It did its job. On a real node, 1.9.2, 1.10.1, 1.11.0 and 1.12.0 each kept a file that had come back in 18 of 18 cases: three formats, both loading modes,
and alone, overtaken or in a transaction. Both open cases of `SharedPuffinFilesTest` passed (BR38), and so did Iceberg's compatibility suite, unchanged.

## Why it went

The wrong guess was that the reachable clean-up is always the safer one.

| What broke | Why | Shown by |
| --- | --- | --- |
| A stock transaction that expires and then meets any rival commit fails, with its expired snapshots' lists already deleted. Without the anchor it lands | The retry expires again. The incremental clean-up passes over the lists that the first try deleted, and the reachable one throws | `ReaddedFilesTest.aTransactionThatExpiresStillLandsAfterAConflict` |
| A transaction whose compaction drops an equality delete too early, and which then expires, loses that file. Without the anchor the catalog puts it back | The reachable clean-up deletes a file when its last holder expires, one snapshot sooner | 12 cases of `ExpiringRepairsTest` |
| Trino's `$snapshots` fails with "string is null" | It cannot show a snapshot without a list | `TrinoTest` |
| Nearly every table lists a snapshot of 1970, which a query for the oldest finds | One compaction is enough to need it | Many tests that count or pick snapshots |

A real list would cure the third. The first two come with any anchor, and with any user's branch or old tag too. Conflicts are far more common than files
that come back, so the anchor would lose more than it saves.

## Not tried

- An anchor only in tables that have a live file which a kept snapshot marks as deleted. It needs a real list, and a search of each old or registered table,
  since the notes of files last a day. It would trade one loss for the other in those tables, unless a tag on the head kept main whole.
- Refusing a file while the snapshot that removed it is kept. That needs the same search, bans a documented use, and helps no table that has such a file already.
