# Lending tables to transactions

[Transactions in parts](transactions-in-parts.md) have replaced loans, which are in history at `9fd4c46`.

## The problem

A transaction's tables have different owners. It used to take each table's turn in a fixed order, which drained that owner's
pipeline, and then built all parts itself ([pipelining.md](pipelining.md)). Sharing turns and sending crowded tables' transactions
to one node had made that bearable on fast storage ([large-requests.md](../large-requests.md#transactions-on-busy-tables)).

A new workload showed what was left. With blobs at 25 ms median and 150 ms p99, and 77 transactions a second on 300 tables of
uneven popularity, half of them gave up and plain appends waited 14 s. A transaction stopped each of its tables while it
waited for the next, and then for its own blobs, so a popular table was stopped nearly all the time.

## Options

| Option | Verdict |
| --- | --- |
| Shorter or better-shared turns | Tried before. The table still stops for a round of blob writes each time. |
| Each owner prepares its part, and one node proposes | Not built: three rounds of messages, a second commit path, and pipelines that wait for each other across nodes. |
| **Move the tables to the transaction** | Chosen. One node prepares all transactions. It borrows their tables for a second or two, and the owners relay those tables' other requests to it, so everything queues in one pipeline and nothing stops. |

Like ownership, a loan only decides who does the work. A lost message or a dead borrower costs conflicts at the ledger, never a
wrong answer. One borrower means that no two nodes wait for each other's tables. The earlier way is in history at `a020d24`.

## Measured

Single runs on 24 busy cores, so only the large differences count.

| | Turns, `a020d24` | Loans |
| --- | --- | --- |
| 150 transactions a second on 300 tables: p50 and p99, ms | 135, 447 | 23, 182 |
| 77 a second with slow blobs: landed a second, and give-ups | 38, 346 | 74, 0 |
| The appends' p99 beside them | 14 s | 1.4 s |
| Moving hot spots, 2,090 commits a second, 1% transactions: their p50 and p99, ms | 306, 2,157 | 67, 608 |
| The appends' p50 and p99 beside them | 36, 647 | 24, 420 |
| `transactions.json`, on different days and idler cores for loans: their p50 and p99, ms | 221, 2,198 | 37, 105 |
| `hot-transactions.json`, likewise | 138, 584 | 41, 284 |

Part of the first row's gain is the client's: `commitAppends` now sends files to one endpoint, and writes no manifest list.

**The cost** is that tables which are often in transactions gather on one node. In the last workload the busiest node used 3.9
cores of the three's 9.6, against 3.4 of 9.2. A load made of transactions does not spread over more nodes. We had rejected one
node for all transactions for that reason, and changed our mind because a collapse at 77 a second is the worse fault.

## What failed

- **Entering tables one by one.** The first form still passed each table's line in order, so a transaction that waited out a
  strict writer's turn on one table held up its others. Its p99 with slow blobs was 4.3 s. Entering all or none, and fetching
  the heads' manifest lists before locking, made it 2.0 s.
- **Renewing a loan between queueing and proposing.** A review found that this stalled the tables' queues for a round trip,
  and for ever if the renewal threw. `07be276` renews afterwards.
- **Keying loans by a table identifier's hash.** `ns1.t20` and `ns2.t10` collide, so one of them was never borrowed.
- **A node with no majority answered 500, not 503,** when it gave up a relay. The outside check found it in the logs.
- **A wrong alarm.** One pair of runs with moving hot spots had loans at 1,119 commits a second against 1,739. Both had
  saturated the generator, and the pair in the table, which did not, shows the opposite.
