# The tables of a Python joint load named files of different moments

- **Found by** the tester `clients`, a model.
- **Showed:** read through `metadata_location`, one table had a transaction's row and the other did not.
- **Cause:** an append leaves no metadata file, and the catalog writes one only for the latest version.
- **Fix:** a table of a joint load takes that file only if the table has not changed, and otherwise raises `ValidationException`.
- **Test:** `test_the_tables_of_a_joint_load_name_no_later_file`.
- **Cost:** on a busy table such an object seldom has a file. Its own scans need none.
- **Not done:** writing a copy, as Java does. PyIceberg opens only names that end in `.metadata.json`, and tools that list a table's folder would take such a
  copy for a version of the table.
