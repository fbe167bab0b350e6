# Three more faults of storage passed for answers

- **Found by** the fixers `operator` and `gateway`, models, as limits of [their fixes](M9-static-page-is-a-stored-file.md). The fixer
  `deletion`, a model, found the last while testing.

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An empty page passed for a stored file, and one that was not HTML for a present one | Any ETag was believed | `Provenance`: a reply needs a header of S3's, or an ETag that is a digest | `FaultyGatewayTest` |
| So did any page with Iceberg's `S3FileIO` | The AWS SDK believes the status | The server's jar gives the SDK an interceptor with the same rule | `IcebergS3GatewayTest` |
| A new node took an empty mount point for the warehouse | Only a node's own disk remembered the seal | The ledger names a second seal, which every node requires | `WarehouseSealsTest` |
| With `S3FileIO`, a missing file gave 503 for ever | Its `getLength` does not throw Iceberg's `NotFoundException` | A read settles it | `IcebergS3GatewayTest` |

- **Cost:** a store that sends neither such a header nor such an ETag is unusable. A directory warehouse takes one more `stat` an operation.
- **Later:** an HTML page that the gateway fetched from S3 still passed, for the sake of files that were stored as HTML. Now no read believes
  `text/html` (`FaultyGatewayTest.aPageThatIsItselfInS3IsNoPresentFile`), and such a file gets 503.
- **Left:** a page that the gateway itself fetches from S3, and that is empty or not HTML, is S3's reply in every way. A FileIO that does
  not use the AWS SDK shows the catalog no reply to judge. The second seal is made about 30 s after a cluster's first start.
- **Later** all three were closed for a commit's data files, by [comparing storage's answers](../storage-answers.md) with what is known.
