# Finds that are open

Testers, who are models, showed each on real nodes. No fix was tried. The README names the tests.

| Found by | Showed | Cause | Idea |
| --- | --- | --- | --- |
