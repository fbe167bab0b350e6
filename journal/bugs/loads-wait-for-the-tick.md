# Loads waited for the scheduler's tick beside an idle core

- **Found** by a model, in `waybill_held_seconds_total`: threads held a one-core node's line for up to half of the time, though its loads take no thread and 40% of the core was idle.
- **Cause.** A chosen request counts as a thread until it has started, and nothing looked at the lines again when it had. While the loop paused, only the tick did, once a millisecond.
- **Fix.** A pass that chose requests and then met the bound on threads is followed by another, once they have started.
- **Test.** `SchedulerTest.requestsThatTakeNoThreadDoNotWaitForTheNextTick`, which fails without the fix.
- **Cost.** One more look at the lines after each such pass. [It did not show](../idle-cores.md#what-it-gained) in the peak's mix.
