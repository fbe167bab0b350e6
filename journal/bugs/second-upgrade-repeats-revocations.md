# After going back to a9b2637, the next upgrade takes away what was given again

- **Found by** the tester `t5-operator`, a model.
- **Showed:** upgrade, rotate a secret and lower a grant, go back by a restore, repeat both, and upgrade again. The node took away the new secret and the grant, and logged each.
- **Cause:** the store has a time of restore and no row that says its notices were read, so the first upgrade's notices are applied to rules that the old release changed later.
- **Considered, not built:** skipping the notices in a store that an old release restored. That gives revoked access back to whoever the operator forgot in step 5.
  To tell the two apart needs the rules as they were at the restore, which a9b2637 does not keep. So it still errs towards taking access away.
- **Test:** `RevocationsTest.anUpgradeTakesAwayASecretThatAReleaseWithoutNoticesGaveAfterARestore`. It fails closed, so it is now the stated rule.
