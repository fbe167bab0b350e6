# A change of type that the spec forbids landed

- **Found by** the tester `outside`, a model.
- **Showed:** PyIceberg's `union_by_name` took a column from `decimal(5,2)` to `decimal(9,4)`. A DELETE of `v < 1` then removed 12.50 and 99.00.
- **Cause:** a column was judged by itself, and compared with its earlier type only if a partition came from it.
- **Fix:** `BranchSchemas` holds the table's schema to the head of each branch after any commit that changes a type or moves a branch. That covers a
  rollback or a new branch across a replace, and a dropped column that comes back. `Promotions` has the spec's table once, for the catalog and the client.
  [The options](../schemas-that-read-their-files.md).
- **Test:** `ReadableSchemasTest`.
- **Cost:** such a change gets 400 while a branch has rows. So does a replace with other types beside a side branch, and a rollback across one until the types
  are back. A change of type reads the manifest list of each branch that it would misread. Not measured.
- **Left:** a table whose type has already changed, and which was written to since, is not found out. Nor is one that is registered in that state.
