# An expiry deleted a live file that was also named `s3a://`

- **Found by** the testers `deletion` and `guards`, both models.
- **Showed:** a file was deleted from a table and added again as `s3a://`, and our Java client's expiry deleted it. An appender staged main's live file as
  `s3a://`, and a stock expiry deleted that.
- **Cause:** a commit admitted a file under any name at which storage found it, and every expiry compares names as text.
- **Fix:** `FileNames.identity` serves the catalog and the Java client, whose expiry spares by it. The Python package has no expiry of its own.
  `SecondNames` answers 422 to a commit that brings in a data file, manifest, list or statistics file which the table has under another name.
  [Second names](../second-names.md) has the design. `LiveOnce` also compares identities, since an expiry deletes what a DELETED entry names; that has no test of its own.
- **Test:** `SecondNamesTest`, with a seeded case, and `ExpiredFilesTest.aFileStaysThatIsLiveUnderAnotherName`. Both failed without the fix.
- **Cost:** each commit looks up one row, and one for each directory. A table whose writers mix spellings in one area has its history read once by each
  owner, while commits to that area wait. Neither was timed. There is a new kind of row, which earlier releases ignore.
- **A file that has two names already** was still deleted by a stock expiry. Both of the library's clean-ups compare text, so `ExpiryCleanUp` answers 400
  (`aStockExpirySparesAFileThatCameWithTwoNames`). That reads the refs' manifests at each stock expiry that frees files without notes.
- **Left:** an expiry in a transaction, or past the limits of that search. The catalog does not know of an unusual name
  that an earlier release admitted, or that lies in a history too long to read at its register, so the usual name can still join it.
