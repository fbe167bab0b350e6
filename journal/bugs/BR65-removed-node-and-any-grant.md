# BR65: a removed node still counts as one, and any grant opens too much

**Open,** rank 2.

**Found by** a model, comparing the manual of 60f72f1d with the promises.

**How it showed.** The Raft port admits a removed node's certificate while `members` lists its host, and the node keeps its connections.
A grant on one table opens `/metrics`, `/v1/nodes` and the `client.*` settings.

**Cause.** `MembersOnly` takes its hosts from the setting as well as from the log, and judges a connection only at its first bytes. Those routes ask only for some grant.

**Suggested fix, not tried.** Refuse a host that the log has removed, and close its connections. Ask for a grant on the catalog at `/metrics`. Clients need `/v1/nodes` and `client.*`, so those can only be trimmed.

**Test.** `TlsTest.aRemovedFoundersCertificateIsRefused` and `SignedAccessTest.aGrantOnOneNamespaceDoesNotOpenTheMetrics`.
