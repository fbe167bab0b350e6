# Two clocks of three that were ahead at a full start expired keys, once

- **Found by** a rerun of `kw8_wrong_clocks_at_full_start.py` at e0a4477, on a loaded machine. A second run there held, and so did one at a9b2637.
- **Showed:** a retry and a fresh key both got 422, as expired.
- **Likely cause, by reading only:** storage's clock is asked only if the voters that answer disagree. If the two wrong ones are up for two surveys
  before the third, they agree, and the ledger's time jumps. `LedgerClock` has not changed since a9b2637.
- **Fixed:** [a long jump needs storage's clock to agree](../ledger-time.md#every-jump-is-distrusted).
  `WrongClocksTest.twoClocksThatAreAheadMoveNothingBeforeTheThirdVoterStarts` holds that race open.
