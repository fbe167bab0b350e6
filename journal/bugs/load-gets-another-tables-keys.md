# The Java client pairs one table's metadata with another's keys

**Found by** a model, testing the fix of [BR67](BR67-client-discards-vended-keys.md).

**How it showed.** Under `credentials.mode=sts`, two tables traded names about twice a second, while 16 threads loaded one name and read its manifest list.
Across 47 swaps, storage answered 403 after 16 of 17,215 loads by Waybill's client. In a like run it did so after none of 15,216 by the stock client.

**Cause.** `loadTable` makes two requests by name: `DelegatedStorage.apply` asks for keys, and then the table is loaded. A swap can land between them.

**Fix.** The endpoint that comes with the keys names their table's UUID. `loadTable` starts again if the load shows another.
Where the table is known first, as after a create or a joint load in Java or Python, the client asks for that UUID's keys.
The node had the same race for stock loads: it looked the name up again after the owner's reply. It now goes by the id in that reply.

**Test.** `KeysOfALoadTest`. It swaps the tables between the two requests, and reads the keys' policy through a mock of STS. The node's race has no test.

**Cost.** Two more requests for a load that crosses a swap.
