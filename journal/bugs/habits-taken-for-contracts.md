# Four rules took one peer's habits for the contract

Models found these by reading specifications and other catalogs' bug reports. Each has a test that failed first. No real store without ETags, and no Amazon bucket, was run.

| Showed | Fix | Why so |
| --- | --- | --- |
| A file that a store serves without an `ETag` made its commit's outcome unknown at every try | A GET or HEAD also counts with one of storage's headers and `Last-Modified`. The error now says what was missing | An `x-amz-` header alone is also on a bucket's listing, which a proxy that rewrites paths could return for a file. Uploads still need an `ETag`, which tells them from an empty page |
| A Basic login that was form-encoded, as OAuth2 requires, got 401 | The name is decoded. The secret is tried as sent, and then decoded | Iceberg's clients do not encode, and an admin's secret may hold `+` or `%` |
| Libraries were known only by `X-Client-Version` and a leading `PyIceberg/`. The specification now asks for the last product of `User-Agent` | `ClientLibrary` reads both, and gives one spelling | The guards against PyIceberg's and Java's clean-ups would have lapsed silently with the old header |
| A deletion of 1,000 files cost one request of the collector's budget, though S3 counts each file as a write | Batches have 250 files, and files have a budget of their own, at the same rate | See below |

## The budget for deleted files

One budget for both would have been simpler. But the peak writes about 10,600 files a second that must go again, or 3,500 on each of three nodes, and the collector's reads would then have had little left of 5,000.
S3 too counts reads and writes apart. A default under S3's 3,500 writes for one prefix would fall behind that peak, so it stays at 5,000, and a purge of one table can still reach that limit if S3 answers a batch within 70 ms.
These figures are calculated, not measured. The rate has a floor of 1,000, since a batch of up to 10,000 files must start its last request within five minutes.
