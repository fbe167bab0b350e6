# BR64: a writer can overwrite a committed manifest

**Open,** rank 2.

**Found by** a model, comparing the manual of 60f72f1d with the promises.

**How it showed.** A principal with `write` commits a sound manifest, and then replaces it in storage with one that names another table's files. Readers follow the new one.

**Cause.** The catalog checks a manifest once, at its commit. The storage access that it gives for `write` allows overwrites.

**Suggested fix, not tried.** Give access only for conditional writes, as for `append`. Otherwise the catalog must serve its own copy of each manifest.

**Test.** `ConfinedWritersTest.aManifestThatIsOverwrittenLaterBringsInNoForeignFile`.
