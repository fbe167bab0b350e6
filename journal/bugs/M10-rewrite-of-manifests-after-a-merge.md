# A rewrite of manifests failed beside a stream of appends

- **Found by** the tester `engines`, a model, and left open in [M10](M10-legal-work-refused.md).
- **Showed:** a job like Spark's `rewrite_manifests` failed 3 of 3 times beside 40 appends: "Deleted manifest could not be found".
- **Cause:** the job names the manifests that it replaces, and the catalog had merged some of them with newer ones.
- **Fix, in Waybill's Java client:** after that failure it finds the manifests that hold the planned files now, replaces those too, and lists their other files in copies.
  It does so only if main has every planned file, once and with the same numbers. The job then landed 3 of 3 times.
- **Test:** `ManifestRewriteTest`.
- **Cost:** such a rewrite reads the manifests that are gone and those that may hold their files, for each of up to five further tries.
- **Not built:** the same for delete manifests, format 1, encrypted tables, transactions and a given `Commit`. They fail as before.
- **No fix is possible for a stock client,** short of never merging. It fails before it sends anything, and its plan looks like any load. Whenever a merge removes a manifest,
  a job that loaded a moment earlier has planned on it, so no waiting time helps. Without merges a hot table's list grows with each append.
  `StalePlansTest.aRewriteOfManifestsLandsBesideAStreamOfAppends` stays expected to fail. `commit.manifest-merge.enabled=false` during the job avoids it.
- **Looked at again for 0.6.0,** by reading. `BaseRewriteManifests.validateDeletedManifests` wants each planned path in the newest list, and throws without a retry. Keeping a merged manifest in the list as an empty one would pass that,
  but the rewrite would then add its files a second time. Merging at 99 manifests in place of 32 would make the failure rarer on a slow table, and change nothing on a hot one. Neither was built.
