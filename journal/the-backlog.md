# The backlog after a fault

## Questions for separate machines

Three nodes of eight cores do not fit on one machine beside the storage and the load of the peak, and nodes of one core have no idle core to waste. So these need thirteen machines:
three nodes, four for the blob service and six for the load.

1. Where does the time go at the peak with two survivors, and after all nodes lose power, now that the bugs of 0.6.0 are fixed?
2. Which bound holds the line on a node that refuses beside idle cores?
3. After each large change: does anybody give up when a node is killed, frozen, cut off or restarted, and when is the backlog gone?
