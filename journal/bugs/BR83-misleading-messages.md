# BR83: two messages mislead

**Open,** rank 3.

**Found by** models, in [the check of zones](../outside-check-of-zones.md) and in tests of power cuts.

**How it showed.** The console's address `#view=table`, without a name, says "Table does not exist: undefined.undefined". `cluster trust-disk` says that the cluster serves once a majority is up,
but beside a voter with an empty disk, two of three rightly went on waiting.

**Cause.** The page does not check its address. The command prints one sentence, whatever the other voters hold.

**Suggested fix, not tried.** Ask for a name. Have the command print what the node still waits for.

**Test.** `ConsoleExplainsTest.aTablesAddressWithoutANameShowsNoMadeUpOne`. The command's sentence has none.
