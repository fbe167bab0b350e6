# A commit gets 503 while storage refuses an old manifest

It is a stated limit. Two models went through these ways by reading, and built none.
`OldFilesTest.anAppendGets503WhileStorageRefusesAnOldManifestAndThenLands` shows it.

That test and `aManifestThatStorageFailsOnIsNotTakenForEmpty` put the catalog in the same state, and differ only in whether the new file's path is in the
refused manifest. To answer both, the catalog needs a lasting copy of every manifest's paths.

| Way | Why not |
| --- | --- |
| Take the manifest for empty | A live file could be added again |
| Skip it if its partition ranges lack the new file's, or if the file is newer in storage | A rerun may state another partition, or write the same name again |
| Make each census from the last, and read only new manifests | It helps a busy table alone. An idle one's census and notes lapse together, and a rollback needs a new one |
| Keep the last census in rows that never lapse | The notes of later commits lapse, so each table would need one more as it goes idle, and 8 bytes a file on every node for good. Rollbacks and registers would still wait |
| Land the commit, and take the census afterwards | Readers would have seen the doubled rows |
| Keep a row for every file that was ever added | It grows with every commit of every table, unless a collector knows all branches and old snapshots. That is a new mechanism in the guard against doubled rows, to cure a stall |

None helps a table from before an upgrade, whose manifests are all that there is. The 503 changes nothing, and ends when storage serves the manifest.
Meanwhile no reader can scan the whole table either.

The test that required the 503 has since become an expected failure: see [BR71](BR71-denied-file-stops-a-table.md).
