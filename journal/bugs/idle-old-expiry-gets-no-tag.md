# An old expiry that removed nothing deleted live files

- **Found** as a known issue. Shown on a real node and fixed by `stock`, a model.
- **Showed:** Iceberg 1.9.2's expiry found nothing to remove, while the catalog's removed a snapshot behind a gap. The library cleaned up after that one, and main was unreadable.
- **Cause:** such an expiry sends a commit without updates, which made no version and so could not set `waybill-head`.
- **Fix:** from a library before 1.10, that commit sets the tag if the table lacks it. Only then does it make a version.
- **Test:** `HeadTagTest.anOldExpiryThatRemovesNothingLeavesTheTag`, `noOtherEmptyCommitMakesAVersion`.
- **Cost:** any other empty commit of such a library sets the tag too, since it looks the same.
- **Later:** [an expiry in a transaction, or of refs alone](old-expiry-comes-before-the-head-tag.md).
