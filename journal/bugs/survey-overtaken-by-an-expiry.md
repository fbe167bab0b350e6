# A survey that an expiry overtakes fails with an internal error

**Fixed,** rank 3. **Found by** seed 55 of `SimulationTest`, in a model's run.

**How it showed.** A dry run of the collector ended with `Superseded`, which no caller expects.

**Cause.** `Footprints.scan` reads a table's history outside its owner's lock, and another node expired part of it meanwhile.

**Fix.** The scan reports that as unavailability, so its caller tries again.

**Test.** `SparedFilesTest.aSurveyThatAnExpiryOvertakesAsksForARetryAndLeavesItsTableMarked`.
