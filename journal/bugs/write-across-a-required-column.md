# A write or a rollback crossed a REPLACE that required a column

- **Found by** the tester `v-rows`, a model, in the fix of [BR3](BR3-append-across-replaced-types.md).
- **Showed:** a replace made a column `NOT NULL` during an INSERT of a null, and Spark then read the null as 0. If the replace added such a column, reads failed.
  A rollback across the replace also showed a null as 0.
- **Cause:** the checks on new files, on branches and in our client compared only types.
- **Fix:** `Promotions.unfilled` names the required columns that files may leave without a value, and all three checks ask it.
  - Our Java client does not relabel its files across such a change.
  - `FormerTypes` notes each column that becomes required. `NewFileTypes` refuses a data file unless it requires that column itself, or its footer rules nulls out.
    ORC says so for each column. Parquet does by a count of 0 in any member, or by its histogram of definition levels. Avro counts nothing.
  - `RequiredValues` holds a branch that moves to a snapshot of a laxer schema to the same rule, and a side branch that a replace leaves behind. It skips the manifests that the branch
    already has, unless the move loses a delete, and the files whose entries count no null.
- **Options:**

  | Option | Verdict |
  | --- | --- |
  | Refuse only the nulls that Parquet's footer proves | The first fix. It let in ORC, Avro, nested columns, and so a Spark stream with our client, whose table object is fresh at each batch |
  | Judge a branch's move by schemas, and trust its own history | The first fix too. It refused a stale PyIceberg append and an undone rollback, and let a rollback reach deleted nulls |
  | Refuse every file that declares the column optional | Shuts out a writer that declares all columns so |
  | Hold every branch to its head's schema | Bans `allowIncompatibleChanges` |
  | Only the manifests' counts of nulls | A table's metrics mode can turn them off, and Avro has none |
  | Read Avro's rows | Exact, but a commit would read all of its data. Not tried |

- **Test:** `RequiredColumnsTest`.
- **Cost:** while a column that became required stays so, each new data file takes two or three more requests to storage. A rollback across that change reads manifests, and perhaps footers. Neither was timed.
  Some rows without nulls are refused: in an Avro file that has the column optional, in a Parquet file without histograms where a parent is null, and in a rollback to a file whose nulls a delete file hides.
- **Left:** a column that became required under an earlier release, or before a register, is checked only in a snapshot that names the older schema.
- **A hole in the first fix,** found by its tester, a model, with real Spark: a table without a main branch kept a null on a side branch across the replace, and a fast-forward then published it.
  The check knew a replace by its discarding main. It now assumes one where there is no main. `aReplaceLeavesNoOldRowsUnderABranchOfATableWithoutMain` failed before.
