# The tag of a dropped branch blocked a replace

- **Found by** a model, with real Spark on 0.5.0.
- **Showed:** after `DROP BRANCH`, a replace that changed a partition column's type got 400 for a week. The message named no ref.
- **Cause:** `DefinitionsInUse` held the catalog's own `waybill-dropped-` tag to the rule for users' refs.
- **Fix:** the catalog's tags are left out, and the message names the ref. That alone would have opened a hole: a ref that moves to a snapshot which another ref has is not checked again.
  So those tags also vouch for nothing.
- **Not chosen:** only advising to drop the tag, which leaves the user a step that the catalog caused.
- **Test:** `DroppedBranchesTest.theTagHoldsUpNoReplaceButLetsNoRefReturnToPartitionsOfAnotherType`.
