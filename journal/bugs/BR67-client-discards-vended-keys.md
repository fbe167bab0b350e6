# BR67: the Java client threw away its vended keys

**Found by** a model, testing reports about other catalogs against Waybill on MinIO with `credentials.mode=sts`.

**How it showed.**

- Spark's `DROP TABLE ... PURGE` left every data file, and reported success or `NoSuchTableException`.
- A worker got 403 from storage once two renames had swapped its table for a rebuilt one.
- On Iceberg 1.10 every read failed with "This request needs a bearer token".

**Cause.** `DelegatedStorage.open` copied its properties under `client.credentials-provider.`, for `VendedKeys`, and then removed
every property that says where to get keys, which includes that prefix. So `VendedKeys` always began without keys, and asked for
them by the table's name at their first use. Iceberg 1.11 and 1.12 hid this, since they also pass a provider the properties
without the prefix, which hold the login. Iceberg 1.10 does not.

**Fix.** Copy first, then remove, then add the copy under the prefix.

**Test.** `DelegatedStorageTest`. Both cases failed without the fix: one with the 404 of a dropped table, the other with 1.10's 401.

**Cost.** None. Each worker's first use of a table sends one request less, which was not measured.
