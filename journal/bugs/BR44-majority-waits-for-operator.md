# A majority with intact disks waited for an operator

- **Found by** a tester of the replicated core, a model.
- **Showed:** two voters were killed together and the third 15 s later, or all were stopped while storage was down. Two returned on their own disks, and committed nothing.
- **Cause:** they had stopped while they vouched. Such a voter cannot tell its intact disk from one that went back.
- **Fix:** that of [BR43](BR43-every-disk-goes-back.md), which also has the cost. The wait remains for voters that are told to vouch, and once for those that crashed under 60f72f1d.
- **Test:** `DefaultCommitRuleTest.anIntactMajorityResumesWithoutAnOperator`, which failed first.
