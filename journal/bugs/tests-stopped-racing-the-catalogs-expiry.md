# Tests stopped racing the catalog's expiry

- **Problem:** once stock clients were [shown](../shown-properties.md) `gc.enabled=false`, two tests went on passing with less to do. `RandomUpkeepTest` skipped such a step, as it does under a window.
  The fault load counted the library's refusal among the exceptions that faults are bound to cause.
- **Counts:** over 40 seeds, `RandomUpkeepTest` skipped 71 of 223 expiries and made none on a managed table. Now it skips 14 of 227, all under windows, and makes 63 there, of which 13 remove snapshots.
  A run of six faults ended four operations with a `ValidationException`. Now two such runs had none, and began 6 and 3 of these expiries, of which 4 and 2 removed snapshots.
- **Fix:** their clients miss the shown property, and a run fails if no such expiry removes a snapshot. A short fault run could miss by chance, so its load goes on until one has, for three minutes at most.
- **The simulation** had come to accept any property that a reply listed as shown, and required none. It now accepts only `gc.enabled=false`, and requires it of a standard load of a table that asks for expiry.
  My first version required it of every load, and failed at once: the endpoint for Waybill's clients rightly leaves it out.
