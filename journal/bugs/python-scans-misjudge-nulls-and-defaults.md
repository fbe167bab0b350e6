# Python's scans misjudge nulls, NaNs, defaults and prefixes

- **Found by** a model, as a tester. The NaNs and `not in` were found during the fix.

| Showed | Cause in PyIceberg | Fix |
| --- | --- | --- |
| `e != 5` gave the nulls of a file older than `e`, and `not in` those of any file. A delete took neither | It judges those by two-valued logic, and the rest by SQL's | A scan spells out nulls and NaNs as a delete does, by `filters.for_scan` |
| `f is nan` missed a NaN beside one other value | Arrow skips a row group by bounds that leave NaNs out | A filter that takes NaNs is applied after the read |
| `d = '2020-01-02'` missed rows with that default | It compares a Python date with a number of days | `corrections._translate` converts the default |
| `s not like 'abc%'` missed `abd` under `truncate(s, 2)`, in a delete too | It cuts the prefix to the width | A longer prefix rules out no partition |

- **Tests:** `test_filters.py`, and its cases in `test_stock`.
- **Cost:** a scan whose filter takes NaNs, such as `!=` or `is not null` on a `double`, reads every row group of the files that it plans. That was not timed.
