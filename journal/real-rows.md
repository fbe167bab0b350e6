# Checking races against real rows

The comparisons with Iceberg missed BR1, BR4 and BR6. Their files are text, no job spans a change of type, PyIceberg is never a rival, and the
reference shares Iceberg's faults. `RealRowsTest` writes Parquet, and compares it with a map of the acknowledged statements.

Each fix was switched off in turn, with the six default seeds:

| Without the fix of | Seeds that fail |
| --- | --- |
| BR4, in the catalog | 3 |
| BR6, both parts in the catalog | 1 |
| BR1 | None. The reason was not looked into. It needs a rebased commit that passes both the widening and a wide write, which these seeds may lack |

Its compactions make the job's calls without Spark. `CompactionAcrossSpecsTest` runs the job itself.
