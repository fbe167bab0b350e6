# BR65: a removed node still counts as one, and any grant opens too much

**Found by** a model, comparing the manual of 60f72f1d with the promises.

**How it showed.** The Raft port admits a removed node's certificate while `members` lists its host, and the node keeps its connections.
A grant on one table opens `/metrics`, `/v1/nodes` and the `client.*` settings.

**Cause.** `MembersOnly` takes its hosts from the setting as well as from the log, and judges a connection only at its first bytes. Those routes ask only for some grant.

**Fix.** A node that is in touch with a leader admits only the hosts in its log (`KnownHosts`). `members` counts only before the log names any, or with no leader and no word from storage.
Each connection is judged again once a second while it carries bytes. It has 10 seconds of grace, or a node that removes itself would not hear the answer.

`/metrics` needs `read` on the namespace `none`. The manual already gave scrapers that grant, so they keep working. A grant on the catalog, as first suggested, would have opened every table to them.

`/v1/nodes` and `client.*` stay open to any grant, since every client needs them. A secured node already refuses to start with a secret in `client.*`, unless it is told to share it.

**Test.** `TlsTest.aRemovedFoundersCertificateIsRefused`, `RemovedCallerTest` and `SignedAccessTest.aGrantOnOneNamespaceDoesNotOpenTheMetrics`.

**Cost.** A node whose log lacks a new member refuses that member's first call, even if `members` lists it. A scraper with any other grant gets 403.
