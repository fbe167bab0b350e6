# Going back to 6335daf gives a lowered grant back for good

**Found by** a model, testing the operator's tools on one node at 60f72f1d. It showed in two runs of two. The cause is from reading.

**How it showed.**

1. On 6335daf, give `etl` the grant `admin` on a namespace, and save a backup.
2. Upgrade, and lower it to `read`.
3. Restore the backup with 6335daf, and take over.
4. Upgrade again.

`etl` had `admin`, and dropped a table. A grant that was revoked stayed away. After going back to 27a0e44 or f05b5af, the next upgrade did remove a lowered one.

**Cause.** 6335daf does not read the notices of a lowering, yet writes the `REPEATED` row, which `Revocations.areRepeated` believes. Any new kind of notice has this hole after going back to a release that lacks it.

**Fix.** A second row, `LOWERINGS_REPEATED`, says that the notices of lowerings have been read. Where only the first row is current, a node reads just those.
An edition inside the old row would have had old and new nodes overwrite each other during an upgrade. Reading all notices again would have repeated every later drill's removals.

**Test.** `RevocationsTest.anUpgradeRepeatsALoweringThatAnEarlierReleasesRestoreMissed` and `thatUpgradeDoesNotRepeatALaterDrillsRemoval`. They write the row as 6335daf does, and do not run that release.

**Cost.** A cluster that was ever restored reads those notices once at its upgrade, and answers 503 until then. It also removes a grant that a drill has lowered since.
