# Speed that we decided against

Each of these would make some figure better. Each either weakens a promise or gains too little, so none is to be built for speed. The figures are from throwaway prototypes on 0.5.0,
on a busy machine, whose runs were not checked against the promises. Those with an error are from one run of 208 windows of a second, in which switches were set at random inside warm nodes.

| Idea | What it gained | Why not |
| --- | --- | --- |
| Acknowledge without marks, by default | One and a half waits for storage in each commit. [It was built](commit-without-marks.md), and is a switch | If every disk goes back by a few seconds, [acknowledged commits vanish unnoticed](bugs/BR43-every-disk-goes-back.md) |
| Leases in place of a read index | No CPU: 2 ± 1.2% more. A load saves one wait | That reads are current, and that a node which is cut off refuses, would rest on clocks |
| No HEAD for a file that our client appends | 3.1 ± 1.5% of the CPU, and 0.6 requests | S3 gives a writer no receipt that a node can verify. A table could name a missing file on its client's word |
| A load names a metadata file that storage lacks, and the catalog serves it | 3.5 ± 1.2%, 18 ms, and 1.0 of a commit's 2.65 PUTs, which is a third of the bill for storage | It worked with Iceberg's Java client. For any client that ignores the endpoint, and any tool that reads without the catalog, the file is missing |
| A *preview*: a retry's refresh shows a made-up snapshot with the files of the commits ahead of it | 40 strict writers landed 42 commits a second for 3.5, and no racing MERGE doubled a key | The reply has an ancestry that never was. Threads that share the table object see it too. Consent by [the isolation in force](../docs/concepts/hot-tables.md) lands all 60 |
| A *fold*: that refresh shows each run of appends as one snapshot | A stock serializable MERGE landed beside 60 appends a second, in 6 to 8 s | The same, and an expiry that was planned on such a view would have removed seven snapshots that it should keep |
| Switch clients to planning on the server | A selective plan of 50,000 files in 120 ms for 2.9 s | The protocol cannot carry all that a statement needs. With a true residual filter an UPDATE dropped 19,900 of 20,000 rows. A client must ask for it |
| A Raft group for each warehouse | Nothing: 64 groups [reached a third of one's rate](one-log.md) | Each would need its own marks, archive and databases, and grants are conditions of commands in one log |
