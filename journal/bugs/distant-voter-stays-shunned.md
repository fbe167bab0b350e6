# A distant voter stayed shunned after a pause

- **Found by** the tester of [BR47's fix](BR47-half-cut-leader.md), a model. That fix brought it.
- **Showed:** a voter was 450 ms away over real TCP, with an election timeout of 1 s and a commit of 100 kB every 4 s. After a pause of 5 s it stayed unready for all 24 s that were watched.
- **Cause:** a failed echo closes its connection. The next, of 66 kB, needed a handshake and slow start both ways within two timeouts, and so failed too.
- **Fix:** from the third try on, an echo may take five timeouts. A cut is still found after three.
- **Test:** `PartialCutTest.aCutEndsThoughAnEchoTakesThreeSeconds`, which failed before.
- **Cost:** a cut can outlast its cause by up to five timeouts, where it was two. Not measured.
- **What it left:** two slow echoes in a row still looked like a cut, and the voter was unready for about 4 s now and then.
- **Second fix:** an echo may take three times as long as the last full one, up to five timeouts. `aNodeWithSlowEchoesStaysReady` failed before. A real cut of such a link takes up to ten timeouts to find.
