# Trino cannot write ORC to a column that went from binary to fixed

- **Found by** the tester `v2-rows`, a model.
- **Showed:** an empty ORC table's column was changed from `binary` to `fixed[2]`. Trino's INSERT got 400, "written as binary, which cannot be read as fixed[2]".
- **Cause:** `OrcFooter` reads Trino's fixed column as binary, which is the type that the column has lost.
- **Open.** One could give an ORC binary column without `iceberg.binary-type` either type. A job that still writes the old type could then land values of any length, so that was not built.
- **Test:** `RequiredColumnsTest.binaryValuesOfTheRightLengthLandInAColumnThatBecameFixed` is expected to fail. Its file is written by Iceberg's library, as binary.
