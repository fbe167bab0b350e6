# The cache of small manifests held several times its share

- **Found by** a model, in a histogram of a node's heap, which had two `AvroFile` objects for each cached manifest.
- **Showed:** under the peak's mix, a node's live heap was 562 MB with 43,000 cached manifests. After the fix it was 414 MB with 57,000. No node was seen to run out of memory.
- **Cause:** the cache is to keep a manifest's records without its header, and weighs only those. The copy had a lambda that named a field of the original, and so kept the original and all its bytes.
  A writer's manifest of up to 16 KB counted as a few hundred bytes. Releases 0.5.0 and 0.6.0 both have this.
- **Fix:** the lambda is made in a static method.
- **Test:** `RememberedManifestTest`.
- **Cost:** none.
