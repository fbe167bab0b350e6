# Each fork of history slowed every later commit

- **Found by** a tester, a model.
- **Showed:** a job wrote to short-lived branches while main went on. Eight appenders on main landed 935 commits a second at first, and 244 after 6,000 such branches.
- **Cause:** the branch's snapshot is the head's first child, so main's next one starts a new line. Every commit asks whether a census covers its parent, and `Ancestry` read one row for each line since that census, which may be a day old.
- **Fix:** a line's row may also point 3, 7, 15 or more forks back, as in a skew-binary list. Every walk in `Ancestry` takes those jumps, so runs, erasures and the file guard gain too. A new line reads one more row to choose its jump.
- **Not chosen:** renewing the census after some hundred forks, or remembering on the owner how far it covers. Either would have helped that one caller only, and the second not on a new owner.
- **Test:** `ManyForksTest.anAppendDoesNotReadEveryFork`, where an append on a cold node read 333 rows after 300 forks, and now reads under 51. `AncestryTest` compares walks with and without jumps, through holes and new roots.
- **Cost:** about 15 bytes in some rows. Reads still grow with the logarithm of the forks. Release 0.6.0 ignores a jump and drops it when it writes the row, which only lengthens a walk. Forks that it made are walked one by one, as before, until the next census.
- **Afterwards:** the tester's script gave 770, 564 and 778 appends a second after 4,000, 8,000 and 12,000 forks, in one run on busy cores. Before, 12,000 forks took it from 914 to 171.
