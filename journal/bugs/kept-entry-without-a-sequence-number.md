# A kept entry without a sequence number made its table unreadable

**Found by** `AppendersModelTest`, which a model wrote. It makes seeded edits to an appender's lists and manifests, and scans each result with Iceberg's reader.

**How it showed.** A new manifest marked a file as existing and gave it no sequence number. The commit landed, and the next scan failed with a `NullPointerException`.

**Cause.** The catalog let any entry inherit its manifest's number. Iceberg's reader allows that only for an added entry, or in a manifest from format 1.

**Fix.** `FileEntry.isWellFormed` refuses such an entry with 400, from any writer.

**Test.** `AppendersModelTest`. Seeds 8, 9 and 12 failed without the fix.

**Cost.** None.
