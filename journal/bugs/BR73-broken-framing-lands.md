# BR73: a manifest with broken framing lands

**Found by** a model, testing faulty writers at 60f72f1d.

**How it showed.** The last 16 bytes of a list, and of a manifest, were zeroed before their commits. Both landed, and Java's scans failed with "Invalid sync!".

**Cause.** `AvroStream` skips sync markers. By reading, it ignores Snappy's checksum too.

**Fix.** `AvroStream` compares each marker and Snappy's checksum. It also refuses an empty name for a codec, a negative length in the header, and records behind an empty block.

Fuzzing against Avro's reader then found more: `GenericDatumReader.skip`, with which the catalog passed over fields, takes a negative length and does not look into a block that states its size.
`AvroFile.skip` replaces it.

**Cost.** A CRC of each block, which was not timed.

**Test.** `DamagedAvroTest`, and `UnsoundFilesTest.aListWithAWrongSyncMarkerIsRefused` and `aManifestWithAWrongSyncMarkerIsRefused`.
