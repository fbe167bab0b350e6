# Trino cannot write ORC to a column that went from binary to fixed

- **Found by** the tester `v2-rows`, a model.
- **Showed:** an empty ORC table's column was changed from `binary` to `fixed[2]`. Trino's INSERT got 400, "written as binary, which cannot be read as fixed[2]".
- **Cause:** `OrcFooter` reads Trino's fixed column as binary, which is the type that the column has lost.
- **Fix:** for a column that has gone from binary to fixed, `OrcLengths` reads each stripe's stream of lengths. The column counts as fixed if all of them fit.
- **Not chosen:** trusting a column without `iceberg.binary-type`, or the footer's sum of lengths. A job that still writes the old type could then land values of other lengths.
- **Cost:** two more reads for each stripe of such a file, and its footer again.
- **Test:** `RequiredColumnsTest.binaryValuesOfTheRightLengthLandInAColumnThatBecameFixed` failed before. Its files are written by Iceberg's library, as binary. Trino itself was not run again.
  `ReplacedTypesTest` had a binary file of one null refused. That file now lands, so the test gives it a value of another length.
