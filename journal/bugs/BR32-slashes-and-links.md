# The collector deleted a live file that was named with `//`, or through a link

- **Found by** the tester `deletion`, a model.
- **Showed:** on MinIO, one table borrowed a file as `s3://bucket//key` and another added its own again so. In a directory, a table borrowed a file through a
  symbolic link. The collector deleted all three.
- **Cause:** storage resolved the names, so the commits passed. The collector and the index of directories took them for other files.
- **Fix:** such a commit gets 422: from `SecondNames` for the slash, unless the table's own directory has it, and from `Links` for a link to another place in the
  warehouse. For tables that hold such names already, the collector compares `Warehouse.identity`, which drops surplus slashes and resolves links.
  A directory is shared under any number of slashes, and a register or a survey also enters the directory to which a link leads. Nothing is deleted through a link to another table's directory.
- **Test:** `TwinNamesTest` and `LinksTest`. Both failed without the fix.
- **Cost:** a local file's real path, and each local root's, is resolved at its commit. A table whose own location leads through such a link takes no new file until that is
  changed. The collector resolves each local name that it reads. After the upgrade, tables with local files are surveyed once more, and remembered differences are read again. None of this was timed.
- **First fix:** it looked only for one surplus slash, and resolved links only at a commit. The collector still deleted a file that was live with three slashes or through a link.
- **Links outside:** a name outside the warehouse is resolved too, since it may lead in. Two tables may also reach one place outside through two links, which the index cannot show.
  So the collector and purges delete nothing behind a link that leads out, unless that link is a warehouse location itself. Entering real paths in the index was not taken: every commit would need storage there.
- **Unseen links,** as on another machine or in a closed directory, were left until 0.6.0. A node that checks data files refuses a name that it cannot follow, so only `check-data-files=false` lets one in.
  With that setting nothing that a table has named is deleted from a directory now (`TwinNamesTest.nothingIsDeletedFromADirectoryWhileFilesGoUnchecked`; without the fix both the collector and a purge took the file).
  Putting the rule into `Warehouse.delete` was the first idea. That would also keep the metadata files of failed attempts, which no table ever named and which tools that list a folder take for the newest.
  The rule goes by the setting in force, and does not know of names that were admitted before the check was turned back on. The manual says to leave it off while there are any.
