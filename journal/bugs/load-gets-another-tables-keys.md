# The Java client pairs one table's metadata with another's keys

**Open,** rank 3. **Found by** a model, testing the fix of [BR67](BR67-client-discards-vended-keys.md).

**How it showed.** Under `credentials.mode=sts`, two tables traded names about twice a second, while 16 threads loaded one name and read its manifest list.
Across 47 swaps, storage answered 403 after 16 of 17,215 loads by Waybill's client. In a like run it did so after none of 15,216 by the stock client.

**Cause.** `loadTable` makes two requests by name: `DelegatedStorage.apply` asks for keys, and then the table is loaded. A swap can land between them.

**Suggested fix,** not tried. Take the keys from the load's own reply, or check that both replies are for one UUID.

**Test.** `KeysOfALoadTest`, expected to fail. It swaps the tables between the two requests, and reads the keys' policy through a mock of STS.
