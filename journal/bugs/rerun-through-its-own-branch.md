# A rerun that replaced main from a branch of its own discarded later commits

- **Found by** the tester `t4-last`, a model. The fixer is a model too.
- **Showed:** one transaction created `work` at an older snapshot, appended to it, replaced main with it and dropped it. After another commit to main, its rerun landed again, and main lost that commit.
- **Cause:** the run was looked for only on the branch that its snapshot was first put on, which no longer existed.
- **Fix:** it is also looked for at the present head of each branch that the request leaves with the snapshot, a descendant or a cherry-pick. `Moves` traces those. A repeat is done only if all of them have the run.
- **Test:** `RerunsTest.norDoesThatOfARunThatRolledBackThroughItsOwnBranch`, `norIfMainGetsTheRunThrough` and `aRunThatOneOfItsBranchesHasLostDiscardsNothingOnTheOther`.
- **Cost:** if main was rolled back, and a second branch that the run moves still has it and has gone on since, the rerun gets 422. It used to land and discard the second branch's later commits. Move that branch back first.
