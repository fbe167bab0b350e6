# A long manifest was copied whole, and never split

It was in no release, and no answer was wrong.

- **Seen.** By reading a diff. The rewrite of the manifest builders had dropped the lines of `SplitBuilder.of` that close a manifest at its bound.
- **Cause.** Two changes to that method crossed, and the rebase took one side. Neither ran the other's tests.
- **Fix.** The lines are back. No other line was lost in those rebases.
- **Tests:** four of `LargeTablesTest` fail without them.
