# Where the time goes

## The question

Do three secured 8-core nodes carry the peak, and two of them once the leader is cut off, killed or frozen? Where does a commit's time go, and where does a machine's?

One 32-core machine [cannot say](half-the-cpu.md). The generator and the blob service take half of it, survivors inherit a dead node's cores, and no message crosses a network.
The smallest rig that answers has three machines for the nodes, three for the blob service and five for the load.
A run is [void by the generator's own rule](../docs/reference/workloads.md#what-voids-a-run), and void runs are reported too.
