# Views, and what Iceberg's suites found

A view could have gone through the tables' rows, owners and pipelines. It is small and seldom changes, so its whole
metadata sits in the row of its name instead, and a change is one conditional command, like a namespace's. The price is
a limit of 8 MB, a key record that holds the whole reply, and a small orphan file when a command has to be tried again.

The first run of `CatalogTests` and `ViewCatalogTests` on three nodes passed 148 of 160, skipped 5 and failed 7. None
of the seven was a wrong table:

- Five expected other wording, for a rename onto a taken name and for a staged create that lost.
- One expected the error type `IllegalArgumentException` for an invalid view. Tables keep `BadRequestException`, on which
  the client cleans up its files.
- One moves a local metadata file away and expects the load to fail. Loads come from the ledger, so it is skipped.

The other five skips are tables and views outside any namespace, for which the REST protocol has no path.
