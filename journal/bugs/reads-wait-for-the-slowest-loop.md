# A node held and refused reads beside idle cores

- **Found** by a model that profiled a kill at the peak on separate machines. Survivors refused 3,400 requests a second each with 1.3 of 8 cores idle.
- **Cause.** The room for reads came back only when the slowest of all event loops had gone round, idle ones included.
- **Fix.** Each loop gives back its own part. [The journal](../idle-cores.md) has the numbers.
- **Test.** `SchedulerTest.aLoopThatStandsStillHoldsOnlyTheRoomThatItWasGiven`. It fails if all loops' work waits for one of them.
- **Cost.** In a flood of loads, another principal's load takes 3 to 8 ms longer at its p99.
