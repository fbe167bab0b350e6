# A load was refused for a file that had been brought back

- **Found by** the simulation, at seed 5, once a new table property had shifted its schedule.
- **Showed:** an operator brought a restored table's file back, and a load that began afterwards got 422 for that file.
- **Cause:** the load joined a search that was already under way, and that had missed the file earlier.
- **Fix:** a request that joins a search, and hears that a file is missing, searches once more.
- **Test:** `ReturnedFilesTest`, which holds the first search open, and failed before.
- **Cost:** one more request to storage for such a load.
