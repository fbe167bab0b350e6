# BR72: a gateway's 200 passes for an upload, a statistics file or a deletion

**Open,** rank 2.

**Found by** a model, testing against what stores and gateways do at 60f72f1d.

**How it showed.** With Iceberg's `S3FileIO`, a proxy answered the completion of an upload in parts with an error page and status 200. The commit got 200, and a load named a metadata file that storage did not have.
By default that takes a file of 48 MB. The manual already admitted the other two cases.

**Cause.** `PageInterceptor` judges a list of operations that lacks `CompleteMultipartUpload`. The size of a statistics file is not compared. An empty reply to a deletion need not have storage's headers.

**Suggested fix, not tried.** Judge every successful reply, and require an ETag of a completion. Compare the size of statistics.

**Test.** `IcebergS3GatewayTest.aPageDoesNotCompleteAnUploadInParts` and `anEmptyPageIsNoDeletion`, and `UnsoundFilesTest.aGatewaysPageDoesNotPassForAStatisticsFile`.
