# BR73: a manifest with broken framing lands

**Open,** rank 2.

**Found by** a model, testing faulty writers at 60f72f1d.

**How it showed.** The last 16 bytes of a list, and of a manifest, were zeroed before their commits. Both landed, and Java's scans failed with "Invalid sync!".

**Cause.** `AvroStream` skips sync markers. By reading, it ignores Snappy's checksum too.

**Suggested fix, not tried.** Compare each block's marker with the header's, and check the checksum.

**Test.** `UnsoundFilesTest.aListWithAWrongSyncMarkerIsRefused` and `aManifestWithAWrongSyncMarkerIsRefused`.
