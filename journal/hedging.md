# Hedging a node's requests to storage

**Problem.** A commit waits for the slowest of three or four requests to storage, and a stock commit does so twice. With a median of 25 ms and
a p99 of 150 ms, the slowest of three takes about 47 ms at the median and 200 ms at p99 (computed from the log-normal law). So one request's bad luck sets the commit's time.

The first hedger was written for the unreleased commit path (40147dd), and its journal page was never written. This is its port.

## Options

| Option | Verdict |
| --- | --- |
| A shorter timeout, and the usual retry | Not built. It throws away a try that may be about to answer, closes its connection, and has no budget |
| Send everything twice | Not built. It doubles the requests, which is what S3 bills and throttles |
| Hedge after a fixed delay | Not built. No one delay suits both MinIO and S3, or reads and writes |
| Hedge at the running 90th percentile, within a budget | Chosen |

The delay needs no histogram: it rises by 2.7% after a late request and falls by 0.3% after any other, which balances where a tenth are late.
Its constants are 40147dd's, and were not tuned again. Only the first delay (100 ms for 200) and the first budget (full, not empty) differ, so that a
node that has just started hedges too.

## What may be sent twice

- **A read.** Both tries begin after the call and the winner ends before its return, so the answer is one that a single read could have got. A 404 with
  `NoSuchKey` wins like any other answer; an error waits for the other try.
- **A write, only under a name that is never written again.** The loser can land after anything that follows. On a key that is overwritten, such
  as a mark's, it would put older bytes back, and on one that is deleted and made again, such as a departure's notice, it would bring back a statement. So this is an allow-list,
  `Uploads.isWrittenOnce`, of names with a random part. A new kind of file is unhedged until someone adds it.
- **Never a deletion,** since a late one [takes a later file](bugs/D1-late-deletion-takes-a-new-file.md).

An attempt that loses in the log discards its files at once, which is just when a loser is still under way. So a deletion first waits for this node's
losers on that key. What remains is a loser that lands after its timeout, or after another node's deletion: it leaves a file that nothing names, as a retried PUT always could.
Cancelling the loser was rejected, because closing a connection does not recall a request, and the deletion would no longer know what to wait for.

## What differs from 40147dd

- That client was asynchronous, with timers and callbacks. This one blocked a virtual thread [at first](storage-without-threads.md), and the arithmetic is apart in `HedgePolicy`.
- Its `Throttle` gave way to [a window](throttled-storage.md). Any 503 or 429, also a loser's, stops hedges for 5 s.
- Only a node turns hedging on. The load generator's stand-ins use the same S3 client, and hedging there would flatter them against real engines.

[A later change](throttled-storage.md) sent hedges to another address, gave them a budget with retries, and hedges fewer writes. None of it has been tried against Amazon S3, where
delays may be less independent than the blob service's. If they are, hedges lose, and the budget falls to 1%.

## Measured

`./waybill bench workloads/quiet-slow-blobs.json --rehearse 10 --processes 1`: 30 appends a second from each kind of client, on 100 tables, with storage at 25 ms and 150 ms.
Three builds ran in turn, three times: fb90bb4b; that with [guessed manifests](guessed-manifests.md), and `storage.s3.hedge=false`; and that with hedging too. All three still waited for marks in
each commit. The 32 cores had other work, with a load of 34 to 114. Each run has about 1,050 commits of each kind, so a p99 rests on ten. Times are in ms, and include the
clients' own unhedged requests to storage. No run broke a promise or gave up.

| | Neither | Guesses | Guesses and hedges |
| --- | --- | --- | --- |
| Waybill's client, p50 | 204, 183, 170 | 177, 191, 154 | 157, 163, 164 |
| Waybill's client, p99 | 534, 394, 361 | 377, 379, 342 | 306, 332, 309 |
| Stock, p50 | 444, 402, 378 | 371, 391, 339 | 340, 350, 347 |
| Stock, p99 | 975, 699, 656 | 711, 726, 623 | 613, 604, 655 |
| Stock p50, less that of Waybill's client | 240, 219, 208 | 194, 200, 185 | 183, 187, 183 |
| Nodes' GETs a second | 82, 82, 82 | 82, 82, 82 | 89, 88, 90 |
| Nodes' requests a commit, with marks | 6.95, 7.19, 7.30 | 7.15, 7.03, 7.37 | 7.72, 7.61, 7.74 |

- **Guesses** take about 25 ms from a stock commit, one median wait, for no extra request. The machine's noise is as large, so the fifth row is the evidence: Waybill's
  client makes no guess, and shares each run's noise. They show no gain at p99.
- **Hedges** take the p99 of Waybill's client from 377 to 309 ms, by the medians, and every run with them beat every run without. They cost 8% more requests. The gains at p50 (14 and 24 ms) and in the stock p99
  are within the noise: in the third round the build without hedges was the faster in all three.

Hedging without guesses, the peak's rate, and mixes with overwrites were not measured.
