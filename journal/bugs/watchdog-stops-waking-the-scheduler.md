# The carriers' watchdog could stop at 256 carriers

- **Seen.** `CarrierWatchdogTest` waited out its minute in one whole run of four, once small classes shared a JVM. A thread dump of a repeat showed 256 carriers, all waiting for the class, and the watchdog asleep.
- **First guess, wrong.** That only the sharing was at fault. Alone the test failed in none of 728 runs. After another class it failed in 11 of 449, each time at 256. A node has run other work too, so the fault is the product's.
- **Cause, in part from reading.** [The watchdog](../class-loading-deadlock.md) wakes the scheduler by filling its own queue, and only while it still doubles the carriers. That queue grows each time, until the probes of the remaining doublings cannot fill it.
  This predicts that 1,200 waiters always get stuck, and alone they did not, in 6 runs. So what the earlier class changes is not understood.
- **Fix.** On every tick that finds the scheduler stuck, also probe from a new thread, whose queue is likely to be empty. Beside the 11 failures, in the same batch, none of 449 runs failed with it.
- **Test.** The same one, unchanged. It catches the old code only now and then.
