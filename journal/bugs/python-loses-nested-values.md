# Python lost values inside two levels of lists or maps

- **Found by** the tester `t2-engines`, a model, at f14277df.
- **Showed:** after a member was renamed, a delete nulled it in the rows that it kept.
- **Cause:** PyIceberg casts the original array, and Arrow matches members by name.
- **Fix:** [A correction](../correcting-pyiceberg.md) builds each list and map from its projected members.
- **Left:** stock PyIceberg.
- **Test:** `test_a_delete_keeps_a_renamed_member_two_lists_deep` in `test_inherited_bugs.py`.
