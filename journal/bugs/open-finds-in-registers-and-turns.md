# Finds that are open

Testers, who are models, showed each on real nodes. No fix was tried. The README names the tests.

| Found by | Showed | Cause | Idea |
| --- | --- | --- | --- |
| `t4-turns` | A commit to 260 idle branches gets 503 for ever. At a9b2637 it took 3.4 s | It wants every head's census at once, the table lists 256, and each missing one restarts the attempt | Take them in one pass, and refuse with 413 past the limit |
