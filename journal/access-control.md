# Access control that cannot cost files

## Refusing a resend

**Problem.** A commit lands, its reply is lost, and its token or grant ends before the resend. Iceberg's Java client
deletes the commit's files on 401 and 403.

| Option | Verdict |
| --- | --- |
| Accept an expired token for replays only | Does nothing for a token whose signing key is gone, and makes expiry mean less. |
| Answer 503 | Safe, but clients retry a hopeless request and the cause is hidden. |
| **419 for a change with a bad token** | Chosen. It is in the REST specification, PyIceberg logs in again on it, and Java throws an exception that does not trigger clean-up (tested). |
| Look the key up, then 403 | The first copy may still be in flight, and land after its files are deleted. |
| **Decide a denial through the log** | Chosen for grants: a replay, or a recorded 403. It costs a log entry for each denied change. |

One gap is left: a principal whose grant was revoked, and that sends a landed snapshot again under a *new* key, gets 403.

## Checking grants without a round trip

A read index for each check would double a load's trips to the leader. Local rows alone would let a cut-off node go on
admitting a revoked principal, and forwarding its requests to a healthy owner. So each node holds all rules in memory,
says yes from a copy at most a second old, and says no only from a current one. A revocation waits that second before
it returns.

Tokens are JWTs signed with a key derived from the admin secret, so issuing one writes nothing and a backup cannot be
used to forge one. Each holds a mark of its principal's secret, so a new secret ends old tokens.

We meant to refuse renewing a token with only the token. The Java client's source shows that it does exactly that by
default, and stops renewing once its retries fail.

## Locations

Grants go by name, but files go by location. A writer of one table could name another's data file, and have a shared
engine read it or a purge delete it. Checking for overlap between all tables' locations would need an index and a
condition in every create. Instead a principal cannot choose: a table gets its default location, which holds its UUID,
and the files that a commit adds must lie there.

- A staged create brings its own UUID, so the UUID must be unused.
- An entry can claim to be carried over from the parent. Entries from outside are compared with the parent's.
- A writer can overwrite its manifest after the commit, which no check at commit time can see. So the purge itself
  deletes nothing outside the table's directories. This changed one test, whose data file lay elsewhere.
- A replay finds a renamed table by its UUID, and would show it to someone with no grant on the new name. Such a
  principal gets a 422 without the table, unless its own key holds the outcome.

## Cost

Three nodes and the blob service on loopback, 90 small tables, and `wrk` with 48 connections to one node, so two thirds
of the requests were forwarded. CPU is all three nodes' time per request, in two 5 s runs after 20 s of warm-up. The
32-core machine had a load average of 90 to 120 from other work, so only the order of magnitude counts. The load
generator has not been run over TLS.

| | Load | Append of no files |
| --- | --- | --- |
| Open | 395, 345 µs | 2,233, 2,181 µs |
| TLS, tokens, grants and audit log | 560, 465 µs | 2,346, 2,308 µs |

PyIceberg 0.11.1 was run once against that cluster: it logged in, staged a create, used names with `+`, `/` and `%`, and
committed after its token was spoiled.
