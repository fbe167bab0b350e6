# Correcting PyIceberg in place

Several of PyIceberg's wrong results come from functions that its scans and writes call by their module's names: the projection of rows, the decoding of bounds and the binding of `in`.
No subclass of a table or transaction reaches them.

**Decision:** importing `waybill` replaces those functions, in `corrections.py`, `scan_corrections.py` and `arrow_corrections.py`. That holds for every catalog in the process, so each correction changes only a wrong result or a crash.
The package names the one minor release of PyIceberg that it fits.

**Not chosen:** copies of PyIceberg's scan, delete, upsert and writer, which would be many times the size. Refusing such tables would leave their scans wrong.

What can be put right from a subclass still is, as [the filters of deletes](bugs/BR7-python-delete-takes-unmatched-rows.md) are.
