# A checkpoint could drop log that the archive still needed

- **Found by** a model, when `ArchiveTest.theLogHasNoGapAfterAnOutageALeadersDeathAndCheckpointsOfTheNodes` failed once on a busy machine.
- **Showed:** without the archive's later checkpoints, a restore had 115 of 889 rows. So times between two checkpoints could not have been restored.
- **Cause,** from reading: `CheckpointSchedule` asked whether anyone needs the log up to the last checkpoint while the next was being written. If that one ended during the question, a third dropped the log up to it.
- **Fix:** it asks nothing while one is under way.
- **Test:** that one, which shows it only by chance. No test forces the race.
