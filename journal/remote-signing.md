# Remote signing

Stores without STS left engines with keys to the bucket. With vended keys the store enforces a policy. A signature carries all of the node's rights, so whatever
the signature does not bind is open. docs/operating/credentials.md says what was built.

## What a signature binds on MinIO

Before building, a script signed requests for one prefix on a local MinIO of 2025-01-20, and changed them afterwards.

| Signed | Sent | Result |
| --- | --- | --- |
| A PUT | With an unsigned `x-amz-copy-source` | **It copied another prefix's file** |
| A PUT | A tar file, with an unsigned `x-amz-meta-snowball-auto-extract: true` | **It unpacked into another prefix** |
| A batch of deletions, with its SHA-256, MD5 and length | Another body of that length | **It deleted another prefix's file** |
| A PUT with a false `x-amz-copy-source-if-match` | Unchanged; with a copy's source | 200; 412 |
| A PUT with `x-amz-meta-snowball-auto-extract: false` | Unchanged; with `true` | 200; 403 |

So checking what the client shows, as the protocol suggests, confines nothing there. Every PUT is signed with the two headers of the last rows. A copy of a missing file
should still fail differently from one of a file that exists, which tells a writer that much. This is a list of known holes in one store, and no proof for others.

## Batches of deletions

| Option | Verdict |
| --- | --- |
| Check the body and sign its hash | The first plan. Unsafe, as above. PyIceberg does not send the body either |
| Refuse them | Java's expiry and clean-up use nothing else |
| Delete while signing, and sign something harmless | No harmless POST returns a list of deletions |
| **Answer with the node's own address** | Chosen. The protocol lets the signer change the URI, and both Java and PyIceberg follow it |

## Clients

- Java caches a signature for 30 seconds if it is told to, by method and URI, for all principals of a process. It is told not to.
- Iceberg's signers know one address, so both of Waybill's clients bring their own.
- PyIceberg registers its signer on an `S3FileSystem` that fsspec shares. The first remedy gave each table dummy keys, to get it a file system of its own. A scan still
  got a 403 from MinIO: each thread unregisters the signer and registers it again, and a request in between has none. Turning fsspec's cache off cures both, and the dummy keys went.
- Trino has its own S3 client, and uses the keys that it was configured with.

## Appenders

Amazon has a policy condition for `If-None-Match`, but stock clients do not send that header, so vended keys must allow overwriting. A signer can add it, and so
an appender can only create files. Appenders now [get signatures in both modes](what-an-appender-can-harm.md).
