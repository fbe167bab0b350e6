# A stale expiry or rename discarded a commit to a branch that was reset

- **Found by** the tester `t2-late`, a model.
- **Showed:** one job reset a branch to main and appended to it, while another's expiry or rename of that branch was on its way. Both returned normally,
  and no ref had the appended row. So it was with a rename onto a twin, a new branch of the same name, and two slow expiries over one connection.
- **Cause:** Iceberg's library asserts nothing about a branch that it removes. The guard guessed the branch's past from the ancestors of its head,
  which after a reset are main's, and from their writers' timestamps.
- **Fix:** the past is recorded. When a ref other than main changes, notes keep for a day the head that it left, and whether it was aged or had a twin (`FormerHeads`).
  A removal that those notes explain gets 409 (`DroppedBranches`). The fourth such request lands, as the library's retries of a deliberate drop do, and the tag
  `waybill-dropped-ID` keeps the head for a week. One that also removes snapshots is an expiry, and never lands.
  The walk through ancestors, the two-minute ban, the exception for main's rollback and the count by connection are gone.
- **Why a tag:** two stale expiries with a load between them are, byte for byte, a deliberate drop and its retry. Either some legal drop is refused for as long as a plan
  can be on its way, or some stale one lands. With the tag, the one that lands takes no rows or files.
- **Test:** `StalePlansTest`, `InsistenceTest` and `ReplacedBranchTest`. Fourteen of their cases failed before.
- **Cost:** a note for each commit to a branch other than main. A doubtful drop from stock Java takes three retries, 0.7 s by default, and throws if the table changes
  meanwhile; the refusals add up, so running it again works. It leaves the tag. Four stale plans at once now remove the branch and leave the tag, where renames never landed
  and expiries not for two minutes.
- **Limits:** a plan that is over a day old. A commit that fast-forwards main to a branch at main's own head and drops that branch is sent as a plain drop, and is taken for one.
- **Rejected:** a tag or a refusal for every drop that asserts nothing, which would change each `DROP BRANCH`. Keeping the snapshot without a ref, which nobody would find.
- **Later** [the count of refusals went](../dropped-branches.md), and `DroppedBranchesTest` replaced two of these test classes. The plan that is over a day old is a stated limit.
