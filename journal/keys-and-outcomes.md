# Keys and outcomes

## The problem

Engines resend commits all day, and act on the answer destructively: Iceberg's Java client deletes its files after a 400,
404 or 409. So a resend must get the first answer, and a refusal must be true for ever.

Reading other catalogs' source showed what to avoid. Polaris keeps keys for 5 minutes inside the table's record and
re-encodes the list on each commit. Lakekeeper keeps them for 30 minutes and answers a racing duplicate with 409, the
very status that makes a client delete live files. Iceberg's reference server keeps them in memory. All three run an
expired key as new, and none notices a changed payload. The reference server and Nessie answered a resend after a
restart with 409.

## Options

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where the record lives | In the table; in a store of its own; in the pointer's log entry | In the same entry and batch as the pointer. Keys are then global, so a retry after a rename or drop still finds its record. |
| Refusals | Answer at once; record them | Record them, conditional on the version that they rest on. Otherwise a delayed copy can land after its client has deleted the files, and a stale cache can refuse a snapshot that has landed. It costs a refusal one log round trip. |
| A forgotten key | Run it as new; refuse by the time in the UUIDv7 | Refuse. It is the only way to keep "never reapplied" in bounded space. |
| The replayed body | Store it; store the file's name; store enough to rebuild the name | Rebuild the name from table id, version and stamp. A name is over 100 bytes, and the budget is 64 for the whole record. |
| The fingerprint | Raw bytes; the JSON tree with sorted fields | The tree, at about 7% of an append's CPU in the catalog. A proxy or client that serialises again would otherwise get a 422. |
| Keys of different principals | A principal in each record; a mask on the key | The key's random bits are XORed with a hash of the principal: no bytes, and nothing to check. |

Table ids are 35 random bits and stamps 49, as variable-length numbers, because each record holds one of both. A clash of
ids fails the new table's condition. A stamp only has to differ from rivals for the same version number.

## Wrong guesses

- A key from the future looked like plain bad input, to be refused without a record. But its time arrives, and a delayed
  copy could then land. Such a refusal is recorded when the key is up to 7 days ahead.
- Looking for a landed snapshot in the table that has the name was not enough: a resend under a new key after a rename
  would get a 404. A row from table UUID to id finds the table that the writer meant.
- Only conflicts of a keyless commit over a day old were turned into 422. The simulation showed one that had landed
  getting a 404 after a rename, so every refusal of such a commit is a 422 now.
- `record(key) == null` does not mean "unseen" after a restore. A key lookup asks the log with a command that cannot apply.
- The file guard ran last, so a restarted engine that sent live files on a stale base got a 409. An outside check found it.
  Making every such refusal a 422 then failed the Flink field test, whose sink needs the 409 to see that its checkpoint has
  landed. Sinks delete no data on a lost race, so they keep the 409.
