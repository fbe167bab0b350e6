# BR83: two messages mislead

**Found by** models, in [the check of zones](../outside-check-of-zones.md) and in tests of power cuts.

**How it showed.** The console's address `#view=table`, without a name, says "Table does not exist: undefined.undefined". `cluster trust-disk` says that the cluster serves once a majority is up,
but beside a voter with an empty disk, two of three rightly went on waiting.

**Cause.** The page does not check its address. The command prints one sentence, whatever the other voters hold.

**Fix.** The page says that its address names no table. The command says that the majority needs intact disks, and where to see what each node waits for.

**Test.** `ConsoleExplainsTest.aTablesAddressWithoutANameShowsNoMadeUpOne` and `PowerCutRunbookTest`.
