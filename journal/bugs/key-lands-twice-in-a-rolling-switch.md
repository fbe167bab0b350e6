# A key lands twice while authentication is turned back on

- **Found by** the tester `v2-reruns`, a model, at 58e5e88c.
- **Showed:** some nodes had `auth.off=true` and some the secret. An append and its rebuild went to two of them at once, under one key. Both landed for 69 of 3,056 keys, and for 113 of 3,657.
- **Cause:** one node claims the key as it is, and the other under its principal. Each looked for the other's record before it proposed, and nothing in the log ordered the two. The condition of [the first fix](keys-forgotten-when-authentication-begins.md) covers only a cluster that never had authentication.
  By reading, an open node also stopped looking after its first hour, and never saw a principal that was added later.
- **Fix:** a node with `auth.off` first *opens* the key in the log (`OpenedKeys`), and then searches the current principals, at any age. Opening moves a fence that every principal's command for that key requires. A principal that finds the key open, and has no record of it, claims it as it is.
  The tester's script then doubled and lost none of 3,758 keys.
- **Rejected:** one mode for the whole cluster, since one node with the wrong setting would stop all others. A fence for each key, since conditions see only rows, which never lapse.
- **Cost:** one more condition and two row reads for a principal's change with a key. Under `auth.off`, a second log entry and a look-up for each principal. Up to 65,536 rows of a new kind. While nodes differ, a principal gets 419 if another key moves its fence. Not measured.
- **A wrong suspicion:** that the search misses a provider's principal whom no grant names. `KeySearch.remember` records each before its change (`OpenAccessTest.theKeyOfAProvidersPrincipalThatNoGrantNamesLandsOnce`).
- **Left:** a node of 60f72f1d neither opens keys nor heeds fences, so finish an upgrade before such a switch. No test shows that yet.
  One that sent a key to a new open node, and afterwards to a secured node of 60f72f1d, saw it applied once. So the two sendings probably have to overlap.
  A new open node could occupy the key for every principal. That takes a log entry for each, and does nothing where the old node is the open one, so it was not built.
- **Test:** `OpenAccessTest.aKeyThatIsUnderWayAtAnOpenAndASecuredNodeLandsOnce`.
