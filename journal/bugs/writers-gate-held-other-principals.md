# One principal's waiting changes had another's loads refused

- **Found by** a tester, a model, in a build that was never released.
- **Showed:** one principal filled `limits.changes` on slow storage. 123 of another's 125 loads got 429, and its p90 went from 2.5 s to 17.5 s.
- **Cause:** [the gate for writers' loads](../refusing-once.md#what-changed) had one line and one pace for all principals, and lacked the exception that the gate for changes has.
- **Fix:** a principal that has under an eighth of the changes in service passes it. The tester's script then had no 429 for that principal, and a p90 of 2.4 s.
- **Test:** `BacklogModelTest.aPrincipalThatFillsTheBoundOnChangesHoldsUpNoLoadOfALightOne`.
- **Cost:** many light principals together are not held back before they begin, which is as in 0.6.0.
