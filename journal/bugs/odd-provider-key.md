# One key that could not be parsed kept a provider's withdrawn key valid

- **Found by** a tester of the operator's tools, a model.
- **Showed:** the provider published a new signing key beside an encryption key on the curve BP-256. After 15 s the withdrawn key's token got 200, and the new key's 503.
- **Cause:** the library refuses a whole set for one such member, and that counted as an outage, in which the last keys hold for an hour.
- **Fix:** `ProviderKeys` parses each member by itself, and leaves out those that fail. An answer without a list of keys is still an outage.
- **Test:** `OidcTest.aKeyThatCannotBeParsedHidesNoChangeOfTheOthers`, of which every case failed first.
