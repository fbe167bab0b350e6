# Checking races against real rows

The comparisons with Iceberg missed BR1, BR4 and BR6. Their files are text, no job spans a change of type, PyIceberg is never a rival, and the
reference shares Iceberg's faults. `RealRowsTest` writes Parquet, and compares it with a map of the acknowledged statements.

Each fix was switched off in turn, with the six default seeds:

| Without the fix of | Seeds that fail |
| --- | --- |
| BR4, in the catalog | 3 |
| BR6, both parts in the catalog | 1 |
| BR1 | 2. At first none, since Iceberg's generic reader returns a `long` where the schema says `int`. The test now narrows it as Spark does. A wide append after each widening was not enough by itself |

Its compactions make the job's calls without Spark. `CompactionAcrossSpecsTest` runs the job itself.
