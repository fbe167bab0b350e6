# A bad commit gets 400 for a file that only a tag past the 16th has

- **Found by** the tester `t4-core`, a model. It stayed open after an attempt by a fixer, a model too, and was **closed** later by [the answer "cannot tell"](../refusals-and-live-files.md).
- **Cause:** each tag needs a census of its own, so `OtherBranches` looks at 16, and at no snapshot without a ref.
- **Test:** `CleanUpStatusTest.aFileThatOnlyTheSeventeenthTagHas`.
- **Tried:** a census for every tag. One run each on a real node, on a busy machine, with one new file a tag, and two bad appends in a row:

  | Tags | Code | With a new file | With the last tag's file |
  | --- | --- | --- | --- |
  | 200 | As it is | 400 in 1.5 s | 400 |
  | 17 | The attempt | 400 in 2.1 s | 422 |
  | 200 | The attempt | 503 after 20 s | 422 after 8 s more |
  | 300 | The attempt | 400 | 400, since a table keeps 256 censuses |

  It only moves the bound, and each census takes 8 bytes a file on every node. It also fills the table's list, after which a branch without a census turns every such refusal into a 422. So it was taken back.
- **Rejected,** by reading: a 422 whenever tags go unread. The Java client's `Outcome.kindOf` takes any recorded 422 for a duplicate, and `Attempt.mayBeLive` tells a denied caller the same.
  A commit that never landed would throw `AlreadyCommittedException` on any table with daily tags, and a job that takes that for success would lose its rows.
- **Not tried:** one census of the distinct manifests of all retained snapshots. It would cover those without a ref too, but needs a bound for long histories, and an answer for archived lists.
