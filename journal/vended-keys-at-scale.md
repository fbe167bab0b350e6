# Vended keys for a million tables

Amazon's STS takes 600 calls a second. Each node called it for each principal and table, the library retried a throttled call twice, and the load then got 503.
Keys are given out for half an hour, so the roofline is 600 × 1,800, or about a million pairs of principal and table. On twelve nodes that was 90,000.

## Sharing

| Option | Why not |
| --- | --- |
| One key for a namespace, or for all that a grant covers | It opens more than the table that was loaded |
| One key for all principals with the same level on a table | It opens no more, but the store's log could no longer say who read a file |
| Keys in the ledger | No secret may enter the log, a backup or the archive |
| The table's owner gets the keys | Owners follow weights, and idle tables are served by any node |
| **A home for each session, by its hash among the live nodes** | Chosen |

The asker works out the policy and checks the grant as before, so a home decides nothing. It is addressed by a hash of the storage settings, so that a node never gets keys of another identity. If it is silent, the asker calls STS.
A renewal waits at the home for the newer keys. Otherwise each of the two caches would hand the other what it already had.

## Pacing

A setting for the rate would be wrong by default: MinIO has no limit, and Amazon's is shared with the rest of the account. So a node is unpaced until its first refusal. It then drops to 0.7 of what it has lately got, and gains a tenth each second.
`StsPacerTest` models two minutes against a bucket of 600 a second:

| Nodes | New keys wanted, a second | Got, a second | Throttled calls | A second principal's 550 calls |
| --- | --- | --- | --- | --- |
| 1 | 2,000 | 609 | 5% | All served |
| 3 | 5,000 | 609 | 5% | All served |
| 12 | 1,000 | 609 | 5% | All served |
| 12 | 28,000 | 611 | 7% | All served |

At first a principal could queue behind a crawl only while it had under eight calls in line. On one node, five calls a second reached that, and 18 of the 550 were refused. Half of an even share of the line now counts as few too.

## On three nodes

One principal made 100 loads a second of 600 tables, with no retries, against a mock STS that allowed 25 calls a second. Each row is one run of a minute on a busy machine. The roofline is 600 calls, and 24 s less the mock's burst.

| | Calls served | Calls throttled | Loads that failed | The last failure, by |
| --- | --- | --- | --- | --- |
| Before | 1,071 | 1,972 | 1,484 | 35 s |
| After | 600 | 25 | 582 | 20 s |

## What is left

Several principals that each poll a million tables need more than 600 calls a second at a lifetime of an hour, whatever the nodes do. Pollers seldom read a file, so the next step is to answer a load without keys,
and let the client fetch them when it first opens one. Iceberg's Java library can, but PyIceberg cannot, and it was not tried with Trino.
