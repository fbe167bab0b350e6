# Rolling upgrades from one release back

## The problem

Each release had kept the code for a rolling upgrade from every release before it. Eleven files asked whether the cluster was "past the first format", and each such branch was a second behaviour
that new features had to be tried with: a commit without its event, a managed table that was not managed, a group that got 503. Comments named releases by commit hash, and five releases all called themselves 0.1.0.

Two more foundations were missing. Nine of `Ledger`'s methods had defaults, and most defaulted to the unsafe answer. The fault tests' wrapper left out `mayDeleteFiles`, so their nodes had run without the fence on deletions.
And 32 top-level key tags were literals, in four modules, with nothing to stop a collision.

## Getting rid of the old formats' branches

Data of format 1 or 2 must still open, and it says that its format is 1 or 2.

| Option | Verdict |
| --- | --- |
| Keep the branches, and wait for the negotiation as before | Nothing is deleted. A member that is down holds the cluster at format 1 for good |
| Read any lower format as 3, and store nothing | The least code. But 0.4.0 would then still open the store, and ignore rows that guard keys |
| **Raise the stored format to 3 before a node serves, whatever the other members know** | Chosen. An older member halts when it sees that, and no code runs under a lower format |

That removed 206 lines of product code net, and eight tests of the deleted branches. The review had guessed 400: the rest of the lines that name an old release read stored data, and stay.

## Refusing an old node

| Option | Verdict |
| --- | --- |
| A new number in each frame | 0.5.0 refuses a number that it does not know, so no rolling upgrade would work |
| Check the format that each member has recorded | It needs a majority first, and cannot tell a member that is down from one that runs |
| **Require the preamble,** which 0.5.0 sends before every frame and no earlier release does | Chosen. The splitter also lost its guesswork about frames without one |

A damaged first frame looks the same as an old node's, so the message names both causes.

Old clients are not refused. They send no version, and use the same public routes as any hand-written caller. The one field that was kept "for earlier clients", `removals` in a key's lookup,
turned out to have been read by no release, only by builds between two.

## A new cluster's format

A new cluster had left format 1 by a path of its own: founders told from each other's profiles that none was old. The next levels came only with a negotiation that ran every 500 ms once a node served.
A guard that waits for format 4 would so have been off for the first second of every new cluster. Now each node records what it knows before it serves, and looks again once that has applied.
Of any two that start at once, the later in the log sees both records, so the level is in force by the time that all members are ready. The founders' path is gone.

## `Ledger` without defaults

The defaults moved to `LoneLedger`, which only ledgers without an archive or other clusters extend, by choice. All wrappers extend one `ForwardingLedger`, which is not abstract, so that a new method fails its build.
Two wrappers in the tests had left out eight methods each. `KeyTag` has no scope of cluster or warehouse yet, since nothing would read it.
