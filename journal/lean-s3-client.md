# An S3 client of our own

**Problem.** The catalog makes about four small storage requests a commit. Through Iceberg's `S3FileIO`, a 4 KiB PUT cost
966 µs of CPU, a GET 379 µs and a HEAD 260 µs. Two writes, a read and a check come to 2.6 ms, or ten cores at 4,000
commits a second.

| Option | Verdict |
| --- | --- |
| Iceberg's `S3FileIO` | Kept behind `io-impl`. It is made for large data files, and stages each write in a temporary file. |
| The AWS SDK directly, from memory | Not built. It would save the temporary file, but a HEAD has none and still costs three times ours. |
| HTTP by hand on virtual threads | Not built. It would save one hand-off between threads, at the price of owning TLS, pooling and parsing. |
| **Vert.x, with our own Signature Version 4** | Chosen. The same four requests cost 0.42 ms, a sixth. Credentials and regions still come from the SDK. |

[docs/storage.md](../docs/storage.md#speed) has the figures. What is left is mostly the kernel's: loopback TCP, and waking
an event loop and then a carrier thread. No Java method has 2% of the samples. The signing key is derived once a second.

## What keeps it honest

- One contract test runs over the local FileIO, ours and Iceberg's on the blob service, and ours on MinIO, which checks
  signatures, over TLS with the bucket in the host name.
- Signatures with a session token and KMS headers are compared with the SDK's.
- A property that it does not know stops the node. Ignoring one could write files unencrypted, or as the wrong principal.
- A 404 on a GET means a missing file only with the code `NoSuchKey`. A missing bucket is an error.

## Surprises

- The contract test gave a key with `?` and `#` to every FileIO. Iceberg's cut it at the `?`, and wrote to another name.
  So such a location means different files to different clients. Ours takes the key as it stands.
- Iceberg's least wait between retries is 2 s, forty times the p99 that a commit aims for. Ours is 20 ms.
- Vert.x's request timeout runs until the reply's headers, and only incoming data resets it. So the body has a timeout of
  its own, and both grow with the size.
