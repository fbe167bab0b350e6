# BR86: upgrades under load and parts of the manual are untested

**Fixed** for upgrades and released clients, and **open** for the runbooks. Rank 2.

**Found by** a model, reviewing the tests, journal and manual of 60f72f1d.

**How it showed.** No test upgraded a cluster under load, or ran a released client against a new node. The manual's commands for systemd, Kubernetes, upgrades and OIDC were never followed as written.

**Cause.** The tests use stand-ins: the chart runs as plain processes, and a mock provides OIDC.

**Fix.** `RollingUpgradeScenario` commits through every node between the steps of an upgrade. `ReleasedClientsUpgradeTest` adds what that lacks: the Java and Python clients of
60f72f1d, as processes of their own, append and overwrite without pause *during* each restart and a kill. Neither may see a failure, and each then checks its rows.
That is two writers, and no heavy load. It found no bug.

**Still open.** The instructions for systemd, Kubernetes and a real OIDC provider have not been followed on those systems.
