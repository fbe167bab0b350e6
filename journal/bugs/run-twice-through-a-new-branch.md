# One request put a run twice on a branch that it started

- **Found by** the tester `t4-turns`, a model. The fixer is a model too.
- **Showed:** one request cherry-picked a run to main, and a second copy to a new branch on top of that. The branch had both copies' files.
- **Cause:** within a request, copies were compared only under one branch name.
- **Fix:** each snapshot is also compared with its ancestors in the request, by the parents that they landed on.
- **Test:** `RerunsTest.norOneToMainAndOneToABranchThatItStartsFromThere`.
- **Cost:** a request that stacks over 1,000 different runs gets 413.
