# A distant voter stayed shunned after a pause

- **Found by** the tester of [BR47's fix](BR47-half-cut-leader.md), a model. That fix brought it.
- **Showed:** a voter was 450 ms away over real TCP, with an election timeout of 1 s and a commit of 100 kB every 4 s. After a pause of 5 s it stayed unready for all 24 s that were watched.
- **Cause:** a failed echo closes its connection. The next, of 66 kB, needed a handshake and slow start both ways within two timeouts, and so failed too.
- **Fix:** from the third try on, an echo may take five timeouts. A cut is still found after three.
- **Test:** `PartialCutTest.aCutEndsThoughAnEchoTakesThreeSeconds`, which failed before.
- **Cost:** a cut can outlast its cause by up to five timeouts, where it was two. Not measured.
- **Still open,** rank 3: in one rerun of the tester's case the voter served again and no append failed, but it was taken for cut once more within 20 s, for about 4 s. Two slow echoes in a row still look like a cut.
  Left to try: count an echo as alive while its bytes arrive. `aNodeWithSlowEchoesStaysReady` is expected to fail.
