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

[docs/operating/storage.md](figures-from-the-operating-pages.md#the-s3-client) has the figures. What is left is mostly the kernel's: loopback TCP, and waking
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

## Netty in place of Vert.x

A profile of the peak's mix put about 4% of the nodes' CPU, compilers aside, in Vert.x's pool, queues and timers around requests to storage. Its
pool also had no simple way to send a second try to another address. So `Pool` and `Connection` now drive Netty's HTTP codec themselves.

| Client's CPU for a PUT, a GET, a HEAD and a DELETE together, µs | First 160,000 requests | The next 160,000 |
| --- | --- | --- |
| Vert.x | 446; 506; 421 | 146; 169; 122 |
| Netty alone | 432; 399; 368 | 149; 118; 135 |

That is `StorageLoad`, the two in turn on a busy machine. **We had expected a quarter, and got about a tenth, which is within the noise.** The profile
came from nodes that were still compiling, which we think overstates layers that the compiler later folds away. The change stays for what else it gives:
connections spread over a host's addresses, a retry or a hedge avoids the last one, and a chunked reply is bounded like any other.

A server that sends two replies to one request must not have the second taken for the next request's. A connection therefore goes back to its pool
only after the read that ended its reply, and closes if that read held more.
