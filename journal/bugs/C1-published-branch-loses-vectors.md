# An expiry deleted live vectors if a branch was published meanwhile

- **Found by** the tester `t4-files`, a model.
- **Showed:** on format 3, main was fast-forwarded between the commit of Iceberg 1.12's expiry and its clean-up. The current snapshot lost a Puffin file.
- **Cause:** the catalog kept no snapshot back if any was off main, since the library then looks for live vectors. But the library judges a table that it loads later.
- **Fix:** only snapshots that the expiry removes count as off main (`SharedPuffinFiles`).
- **Test:** `SharedPuffinFilesTest.anExpirySparesLiveVectorsIfABranchIsPublishedBeforeItCleansUp`.
- **Cost:** a table with branches now also keeps a snapshot until the next expiry.
