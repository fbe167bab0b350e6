# Python refuses sound deletes by a nested member

- **Found by** the tester `v-files`, a model.
- **Showed:** deletes by `s.a == 1` and `s.a > 2`, where `a` is a required member of an optional struct, raise `ValueError`. They used to work.
- **Cause:** `two_valued` refuses every predicate on such a member, since PyIceberg takes it for never null.
- **Fix:** the filter names such a member by a reference that binds as optional, so its tests for null stay. No predicate is refused.
- **Test:** `test_a_delete_may_compare_a_required_member_of_an_optional_struct`. Its rows include a null struct.
