# Sending requests straight to the owner

A profile of 0.5.0 counted 1.7 forwards for each commit of the peak's mix, all from stock clients, and put them at 6% of the nodes' CPU. It also counted a load before
nearly every append of our own client, and a metadata file for 95% of those appends. The plan was to remove both. Only the first was what it seemed.

## Forwards

| Option | Verdict |
| --- | --- |
| HAProxy computes the owner | Ownership is weighted rendezvous hashing with zones, which its converters cannot do. It would need Lua, and a token to read `/v1/nodes` |
| Nodes adopt a hash that HAProxy can compute | Clients and nodes of 0.5.0 would disagree with the new ones about nearly every table |
| A map file, written with `set-map` | It has no bound and no expiry |
| Infer a node's id from a reply that was not forwarded | It needs no new header, but one change of owner teaches a wrong id, and nothing corrects that |
| **Two stick tables, taught by replies** | Chosen. A path leads to an owner's id, and an id to a server. It follows weights and zones without knowing them, and needs no secret. Its price is the header `Waybill-Node` |

None of the others was built. The counts are from the real HAProxy 2.6.12 before three nodes, with the peak's mix at a fiftieth of its rate and tables, and no TLS.
Each is one window of 20 s that began 15 s after the load. The machine was far too busy for timings, so the gain in CPU is not measured.

| Configuration | Commits | Forwarded loads | Other forwards | Forwards a commit |
| --- | --- | --- | --- | --- |
| Of 0.5.0 | 1,670 | 2,305 | 426 | 1.64 |
| Learning | 1,674 | 103 | 22 | 0.07 |

The generator's stand-in for HAProxy learns in the same way, so that its figures go on describing what we ship. There each worker process learns alone, as two proxies would.
A worker's limit on connections used to be for each node, and is now for all together, or a worker that uses three nodes would have had three times a real client's requests in flight.

| `bench`, one run each | Share of the peak | Forwards a commit | Gave up |
| --- | --- | --- | --- |
| Before | 0.05 | 1.72 | 1 |
| Learning, with the limit still for each node | 0.05 | 1.1 | 4,772 |
| Learning | 0.02 | 0.1 | 0 |

The second run collapsed on a machine with a load of 580, where the blob service took 639 ms for a write. I put that down to the machine, but did not repeat it on a quiet one.
Its count suggests that overloaded nodes lose most of the gain, by the rule below.

An entry took 236 bytes, over 30,000 tables, so the limit of a million takes about 240 MB. Tables that are used once gain nothing.

**The trap.** I assumed that HAProxy would pass over an owner that says no to its check. It calls such a server "stopping", and sends it all that sticks to it: a node that is cut off
would have kept its tables' requests. A test's log showed this. The checks must stay as they are, since a server that is "down" loses the requests that it has. HAProxy 2.6 can ask only
about a server with a fixed name, and takes a stopping one for up. So the first rule compared counts, and stuck only while every live node was prompt. That made the survivors of
the peak forward 2,500 requests a second each for the 15 s after a node's return, when they had least to spare. But HAProxy can count the usable servers of a backend whose name it works out.
So each node now has a backend of its own that tracks its check, and only the node that says no is passed over.

**Members are not learned.** HAProxy takes new servers only from DNS, its socket or Lua, and each node is in eight backends. `make-haproxy-config` writes the lines, as the chart does.
A member that is not listed gets its tables' requests by forwarding. So that a fourth node takes no edit, the script now lists names that need not exist yet, and HAProxy takes them up from DNS. The other ways were not built:

| Option | Why not |
| --- | --- |
| One name for all nodes, with `server-template` | Each backend deals the addresses to its slots by itself, so one cannot track another's checks or share its table of nodes |
| Lua fills spare slots from replies | It needs a second file wherever the first goes, and addresses that hold from the proxy's side |
| `set-dst` to an address that a reply has named | Such a server has no health check, so a silent node would hold its requests for 40 s |

## The load before an append

Nothing was changed, for these reasons.

- Both clients already append without a load, to a table object that they hold. The request carries the UUID and the schema's id, so a stale object is refused or lands rightly.
- The loads are the generator's first touches. A worker keeps 12 or so tables, and picks among 30,000 five times a second. In a run of five minutes it makes 1,500 appends, so a cache of any size
  would mostly miss. A real writer needs that load too, for the location, schema and spec of the file that it writes. An append by name alone would have flattered the figure and served nobody.
- **Those loads write no file.** In the learning run above, 871 loads of our client made no PUT, while its 999 appends made 2,978: a manifest, a list and a metadata file each. With our client nearly alone,
  807 appends after 601 loads made 1,813, and there the generator's few real stock clients still loaded 235 times. The third file comes from `LoadPredictor`, which writes one for the three versions after
  each *stock* load. It buys latency: in the mix, 3,523 stock loads had to write only 71 files. Fewer PUTs would have to come from there.
