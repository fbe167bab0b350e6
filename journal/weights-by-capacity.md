# A full node keeps what it can carry

## The problem

Twelve nodes on separate machines were creating tables as fast as they could. Four to six of them had a weight of 0 and dry runs of 25 ms, while the rest were 200 to 600 ms late.
On three nodes at the peak, one was unseated twice in two minutes, the second time just before the leader was killed. For a moment one node owned every table.

[The rule](slow-nodes.md) has two answers to a late node. One that is *busy* falls slowly to 50. Any other is *slow*, falls to 0 in two seconds, and rests for up to a minute after a relapse.
A node counted as busy if its dry runs waited for a core, or if its process used 90% of its cores. On these machines neither shows. The network's tunnels and the host take a third of the cores, and the waits lie in event loops and the kernel.
So a full node passed for a slow one, its tables filled the next, and that one followed.

## The model

`ClusterModel` runs the real rule. We gave each node 5.5 of its 8 cores and hid its waits from the dry run. About every 10 s a node draws a new speed: one time in five 40 to 70%, and otherwise 95 to 115%.
The table has the share of work that waited over 500 ms, in eight seeds of five minutes each, at three loads.

| Rule | 3 nodes at 50% | 70% | 85% | 12 nodes at 50% | 70% | 85% |
| --- | --- | --- | --- | --- | --- | --- |
| As it was | 6.2 | 59.3 | 70.7 | 1.0 | 44.0 | 69.7 |
| No weights at all | 3.2 | 18.2 | 26.6 | 5.2 | 21.1 | 30.2 |
| Busy also if its cores are 75% loaded, by anybody | 3.9 | 18.3 | 53.3 | 0.6 | 31.3 | 65.8 |
| And a busy node falls at once to what it can carry | 0.1 | 8.1 | 32.1 | 0.0 | 2.0 | 32.6 |
| And stays busy for 1.5 s, while its late runs are still being judged | 0.1 | 4.2 | 22.8 | 0.0 | 1.1 | 18.8 |
| **Chosen:** that, made safe as below | 0.3 | 9.3 | 22.7 | 0.1 | 2.4 | 22.6 |

**From 70% on, the old rule was worse than none.** The new one is better than none at every load, though little at 85%, where the cluster as a whole is often short.

Two things cost the chosen rule some of the gain:

- A node that is stopped for 300 ms in every 400 gets a quarter of its cores, and would have kept a weight of 25. So below 30% a node is still slow.
- We first set a node's share by the cores that a point of weight costs the others. Two full survivors then undercut each other down to 24. It now goes by the cores that the others use, whatever their weights.

## Wrong guesses

We first blamed the median, which idle nodes pull down, and weighted it by tables. In a cruder model that changed little on three nodes and did harm on twelve. Shorter rests helped only at low load, and moved more tables.

That rule has since been replaced: [weights follow spare cores](spare-cores.md).
