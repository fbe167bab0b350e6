# A dropped table's name was forgotten while the drop could still be undone

- **Found by** the tester `t5-core`, a model, from reading. Only the test shows it.
- **Showed:** after a standstill of the log, an append without a UUID got 404 for a file of a dropped table. Its sender may then delete a file that an undrop needs.
- **Cause:** a standstill prolongs a drop's day, but `Janitor` forgot the former name after 25 hours all the same.
- **Fix:** it prolongs those hours too.
- **Test:** `AfterAStandstillTest.filesOfADropThatCanBeUndoneGetNoStatusAtWhichClientsDeleteThem`.
- **Cost:** one scan of the standstills' rows in each sweep.
