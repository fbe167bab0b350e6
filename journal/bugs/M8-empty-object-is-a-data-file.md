# An empty object passed for a data file

- **Found by** the tester `t2-clients`, a model.
- **Showed:** an append that stated a size for an empty object got 200, and every scan then failed.
- **Cause:** a size of 0 was taken for a gateway that does not tell sizes.
- **Fix:** the catalog reads the first byte, and answers 400 if there is none.
  At first a file that stated a size of 0 still landed, and its rows were counted. The tester `t3-clients`, a model, showed that, and it now gets the 400 too (`anEmptyObjectIsRefusedThoughItsStatedSizeIsZero`).
- **Test:** `FaultySnapshotsTest.anEmptyObjectIsNoFileOfTheStatedSize`. `SavedKeysTest` had used an empty stand-in, and now writes its byte.
- **Cost:** one more trip for each file, behind such a gateway.
