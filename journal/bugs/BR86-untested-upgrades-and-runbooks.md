# BR86: upgrades under load and parts of the manual are untested

**Open,** rank 2.

**Found by** a model, reviewing the tests, journal and manual of 60f72f1d.

**How it showed.** No test upgrades a cluster under load, or runs a released client against a new node. The manual's commands for systemd, Kubernetes, upgrades and OIDC were never followed as written.

**Cause.** The tests use stand-ins: the chart runs as plain processes, and a mock provides OIDC. A model's own run has since upgraded from 6335daf under 10 to 20 changes a second,
with kills and pauses, and found nothing wrong in about 4,000 changes. That run is not in the project.

**Suggested fix, not tried.** Run the fault tests' load and checker through a rolling upgrade, with the last release's clients. Follow each page on the real system.

**Test.** None. The missing tests are the bug.
