# A replacement that added a live file got 409

- **Found by** the tester `t4-core`, a model.
- **Showed:** a `REPLACE TABLE` that added a live file and lost to a new column got 409, after which its sender may delete the file.
- **Cause:** its files were compared with the empty branch that it starts, so that it could try again.
- **Why it need not:** in Iceberg 1.10.1, `BaseTransaction.commitReplaceTransaction` commits the same metadata at each try, and `RESTTableOperations.commit`
  takes its requirements from the original `replaceBase`, as 1.5.2 and 1.12.0 do. So the retry is the same request, and meets the same conflict.
  It asserts no ref, so an append alone does not make it lose. Nothing else in the library removes main.
- **Fix:** if a request that removes main first has a conflict, its files are compared with main's. A live one makes it a 422 with both reasons.
  It is no `AlreadyCommittedException`, since the replacement has not landed.
- **Test:** `CleanUpStatusTest.aFileThatALosingReplacementAdds`. On a real node, five sendings got 409 before and 422 after, and still 409 with a new file.
- **Cost:** such a refusal may wait for main's census, and the new files of a replacement that gets the 422 stay as orphans.
