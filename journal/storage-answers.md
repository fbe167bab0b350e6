# What storage's answers are compared with

## The problem

Three faults passed for sound answers, because each reply was judged alone. A manifest that is cut at the end of an Avro block still parses. A page that a gateway
fetches from S3 has the headers of any file. And a new node could not tell an empty mount point from the warehouse until a sweep had sealed it, 30 s after the first start.

## Fixes

| Fault | Compared with | Also considered |
| --- | --- | --- |
| A manifest is cut short | Its list's length and its count of live entries. Both must fall short, or the list must have no counts | Either alone would stop all commits to a registered table whose writer lists one of them wrongly |
| A page passes for a data file | The size that the commit states. A difference needs a listing before it is put right | Asking for a file that cannot exist also unmasks a page, but not if the gateway recovers in between |
| An empty page passes for an upload | The ETag, which must not be the MD5 of nothing | Comparing the full MD5 costs a hash of each upload, and fails under KMS |
| Another `io-impl` believes a page | The upload's length, read back | Nothing else shows through such a FileIO. It costs those users a request for each upload |
| An empty mount point | The seal, which a node now records before it first serves | |

The check of manifests was first meant for the census alone. But a merge reads the same files, and would have copied what was left and made the loss permanent,
so it is in `Manifests`, for every reader. A sound commit on S3 makes no further request.

A statistics file and an encrypted file are still only looked for, since no size is compared. For a page to do harm there, the file must really be missing, and the gateway must fail on that one request.

## What else the code assumes of storage

Each row was judged by reading the code. None was run against Amazon S3.

| Assumption that may not hold | Can it lose data or answer wrongly? |
| --- | --- |
| Listing the marks stays quick in a versioned bucket | No. A listing that times out keeps a node from starting, and is never taken for empty |
| One key can be overwritten without end, and five times a second | No. A refused write of the progress mark is logged and tried again. Commits wait for marks with names of their own |
| Storage keeps up, and SlowDown ends within a second | No. The commit gets 503 and is not proposed, or its outcome stays unknown |
| One address serves for five minutes | No. Requests time out, with the same result |
| KMS throttles with 503 | No. A 400 is not retried, but it is a failure of storage, never a missing file |
| An idle connection is still open after 15 s | No. A DELETE on a closed one counts as unanswered, so the file stays and its name is refused with 422. Sending it again would be the unsafe choice, since the first may yet arrive and take a later file |
| A listing is complete | Only together with lost disks. Tidying deletes all but the highest mark that it *saw*, so it never deletes the true highest. If a start misses that one, it falls back on the progress mark, which is read by name and is a moment older. Commits of that moment are lost unnoticed only if a majority's disks went back too. A missed notice of a revocation or a departure likewise matters only after a restore. No client can prove a listing complete, so the manual now requires it, and names MinIO's setting |
| A PUT needs no checksum header, and no condition | No. A bucket that demands either refuses every write, loudly. The signature covers the payload's hash |
| All warehouses share a region and an identity | No. A wrong one fails at once |

## Flink's sink id

Iceberg's `IcebergSink` now writes `flink.sink-id`, and looks for its last commit by it (commit 04dff13a on the 1.12.x branch). The id is drawn when the job's graph is built, so one job id can have several.

It does not defeat the guard against doubled rows. A pending commit is stored in Flink's state with both ids, and still writes `flink.job-id`, so a repeat has the same job, operator, checkpoint and files.
A stateless restart counts from 1 again with other files, which was already a different run.

It did defeat the catalog's expiry, which kept each job's last commit and no other. A sink that is restored after another of its job has committed would not find its own, and would try to commit a checkpoint
whose manifests it has deleted. So each sink id is now a stream too. The job's stream stays, since stored runs and nodes of the last release go by it. This was not run with Flink.
