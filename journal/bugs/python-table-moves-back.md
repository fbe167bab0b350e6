# A late reply took a Python table object back

- **Found by:** the tester `t5-clients`, a model, on a real node behind a delaying proxy.
- **Showed:** one thread's slow `refresh()` undid another's append in their shared object. A delete of that row then found nothing, and returned normally.
- **Cause:** PyIceberg assigns a load's or a commit's reply whatever the object holds by then.
- **Fix:** if the object has moved meanwhile, it keeps the version with the higher sequence number, and then the later time. Without such an overlap it takes any reply, so it follows a restore.
- **Test:** `test_a_late_reply_does_not_take_a_table_object_back`, which failed without the fix.
- **Cost:** none. Two versions with one sequence number and one `last-updated-ms` cannot be ordered, and the later reply wins.
