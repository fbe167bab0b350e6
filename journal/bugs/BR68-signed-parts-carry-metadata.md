# BR68: signed uploads in parts carry a header that Amazon reportedly refuses

**Found by** a model, testing against what stores and gateways do at 60f72f1d.

**How it showed.** Behind a proxy that refuses user metadata on a part, stock Java wrote a file of 1 MB and failed on one of 60 MB. It takes `credentials.mode=signing`, or the grant `append`.
Nothing was run on Amazon. That it refuses such parts comes from other projects' bug reports. MinIO takes them.

**Cause.** `SigningRules.guardsOfWrite` adds `x-amz-meta-snowball-auto-extract` to every PUT. It also adds `x-amz-copy-source-if-match` to PUTs that copy nothing, and what Amazon makes of that is unknown.

**Fix.** The first header is left off parts. MinIO's router (`cmd/api-router.go`) matches a part before it looks for that header, so no part is unpacked.
The second stays, since MinIO would otherwise copy any file into a part.

**Test.** `SigningRulesTest.aPartOfAnUploadIsSignedWithoutUserMetadata`.
