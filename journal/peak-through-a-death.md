# The peak through a node's death, on separate machines

## The question

Do two 8-core nodes carry the whole peak, with slow blobs, once the leader is dead, and where does their time go?

One 32-core machine cannot say. Three such nodes are 24 cores, and at 0.15 of the peak the generator and the blob service took 3.4 cores to the
nodes' 5.5. There the survivors also inherit the dead node's cores, and no message crosses a network.

The rig is the smallest that answers it: three 8-core machines for the nodes, three for the blob service and five for the load. A run is
[void by the generator's own rule](../docs/workloads.md#what-voids-a-run), and void runs are reported too.
