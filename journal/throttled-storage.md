# Storage that says SlowDown

**Problem.** The peak needs about 9,400 PUTs a second, and a partition of S3 promises 3,500. Each request retried five times by itself, so throttled
storage was sent five times the load. Its successes were then spread evenly, and a commit needs all of its files: nearly every one lost a file and wasted the others.

## Options

| Option | Verdict |
| --- | --- |
| A retry budget that fails fast, as in the AWS SDKs | Not built. It sends less, but wastes as much: at three times the limit, three files all pass once in 27 times |
| A learnt rate | Not built. It needs a clock and a way to find the rate again |
| 40147dd's credit, which every refusal lowers | Not ported. One throttled prefix makes six refusals a request, so a sixth of the traffic would hold up the rest |
| **A window on requests under way, moved by first tries alone** | Chosen. A request keeps its place while it backs off, so what has begun ends first |

The window rests where two in five first tries are refused. A lower share would send less, but refusals by chance, at 30%, would then close it.
The budget is for failures that are not SlowDown. An empty one leaves out the middle tries and keeps the last: failing at once would turn a blip of
half a second into 503s, and a stock client takes those for an unknown outcome.

## Measured

The S3 client alone, against the blob service at 25 ms and 150 ms. It starts 300 operations a second of three PUTs each, and does not repeat one that fails.
One run each, in windows of 5 s, on a busy machine.

| Storage | Before: PUTs/s; operations/s | After |
| --- | --- | --- |
| Healthy | 990; 300, with a p99 of 127-138 ms | 937; 300, with 149-161 ms |
| Takes 300 PUTs a second, which is 100 operations | 3,729-4,772; 18, 11, 11 | 489-527; 98, 89, 74 |
| The 5 s after that | 1,066; 379 | 1,798; 599 |
| Refuses 30% by chance | 1,277; 295 | 1,270; 287 |
| Refuses all | 3,801 | 174 |

The usual p99 was back in the second window after each. The rate sags to 74 once waits reach their limit of 5 s, since an operation can then lose one file of three.

## Hedged writes

Hedging a tenth of the writes made 10% more PUTs, which is more than marks cost 6335daf (2.5 a commit against 2.36). Hedging 4% costs about 20 ms of
the p99 above. Reads cost a twelfth as much, and stay at a tenth.

## Reading `Hedger` for faults

| Found | Now |
| --- | --- |
| When the first try failed, the retry waited for the hedge, for up to its timeout. So a hedge could make a request 5 s slower | The retry goes at once |
| Each retry earned budget and could be hedged, so hanging storage got up to twelve sendings of a request | Only first tries are hedged |
| A hedge went to the address that was slow | It takes another |
| A loser rewrites its file with the same bytes. With SSE-KMS that changes the ETag, so a reader that pins ETags could fail on a file that is milliseconds old | Open, and inferred: not seen |

No wrong answer was found. A deletion waits for all losers of its key, also when their caller was interrupted.

Nothing here has run against Amazon S3, the digest for Object Lock included.
