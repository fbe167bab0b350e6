# BR72: a gateway's 200 passes for an upload, a statistics file or a deletion

**Found by** a model, testing against what stores and gateways do at 60f72f1d.

**How it showed.** With Iceberg's `S3FileIO`, a proxy answered the completion of an upload in parts with an error page and status 200. The commit got 200, and a load named a metadata file that storage did not have.
By default that takes a file of 48 MB. The manual already admitted the other two cases.

**Cause.** `PageInterceptor` judges a list of operations that lacks `CompleteMultipartUpload`. The size of a statistics file is not compared. An empty reply to a deletion need not have storage's headers.

**Fix.** `StorageReplies` says what confirms each operation. A deletion needs a 204 or storage's headers. The start and the end of an upload in parts, a listing and a bulk deletion
need their result in the body. A statistics file of another size than stated gets 400, once a listing has confirmed the size.

**Cost.** A client that misstates the size of its statistics is refused. Mocks in `FaultyGatewayTest` confirmed deletions with a bare 200, and now answer 204.

**Test.** `IcebergS3GatewayTest.aPageDoesNotCompleteAnUploadInParts`, `anEmptyPageIsNoDeletion` and `aPageIsNeitherAListingNorABulkDeletion`, and `UnsoundFilesTest.aGatewaysPageDoesNotPassForAStatisticsFile`.
