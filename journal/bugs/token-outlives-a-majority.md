# An expired token still worked on a node without a majority

- **Found by** a tester of the operator's tools, a model.
- **Showed:** 50 s after its login, a token of 20 s read the metrics and saved a backup. A node that started without a majority also admitted a token that had ended while it was down.
- **Cause:** tokens went by the ledger's clock, which stops on purpose while no majority checks its pace.
- **Fix:** they go by `Ledger.presentMillis`, which adds the monotonic time that the clock has sat out. A node that admits only `admin` judges tokens by its wall clock too, as it already dated them.
- **Rejected:** adding that time to `standstillMillis`. It ignores the first 10 s, and changes and deletions depend on it.
- **Tests:** `LedgerClockTest.itsEstimateGoesOnWithoutAMajorityAndThroughAPause` and `EndedAccessTest.aNodeThatStartsWithoutAMajorityAdmitsNoTokenThatEndedWhileItWasDown`.
- **Cost:** a monitor must log in again during an outage. Its expired token gets 503 there, since a node says no only by current rules.
