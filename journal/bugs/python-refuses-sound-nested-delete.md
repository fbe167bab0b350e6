# Python refuses sound deletes by a nested member

- **Found by** the tester `v-files`, a model.
- **Showed:** deletes by `s.a == 1` and `s.a > 2`, where `a` is a required member of an optional struct, raise `ValueError`. They used to work.
- **Cause:** `two_valued` refuses every predicate on such a member, since PyIceberg takes it for never null.
- **Open,** rank 3. It is a cost of BR7's fix.
- **Suggested fix:** refuse only the predicates that take a null wrongly, if the others prove sound beside null structs.
- **Test:** `test_a_delete_may_compare_a_required_member_of_an_optional_struct`, expected to fail. Its rows include a null struct, and it passes if the member is optional.
