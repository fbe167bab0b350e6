# Python raises for legal filters and times

**Found by** two models, a developer and a tester. All come from PyIceberg or Arrow. The tests are in `test_filters.py`.

| Raised for | Cause | State |
| --- | --- | --- |
| `is null` on a list or map | PyIceberg asks its reader for the column's id, and that takes only its members' | Fixed in `_batches` |
| `price = 1.5` on a `decimal(5, 2)` | PyIceberg wants the column's scale | Fixed in `literals.py` |
| A number with more digits than its decimal column | Arrow is given it in the column's type | Fixed in `_ToArrow`, which judges only rows. Cutting it to the precision was written and taken out: a `truncate` partition's value can exceed that too, and by the code would be skipped |
| Any filter on a `uuid` | Arrow has no comparison for that type | Open, with no attempt. A cast needs a check first that every writer's bounds order UUIDs alike |
| `<=` or `>` 9999-12-31 on a partition by year | PyIceberg makes a Python date of the next day | Fixed in `_within_calendar`: such a filter skips no partition |
| A time in the year 9999 in an ORC file | Arrow reads ORC's times as nanoseconds | Open, with no attempt |
