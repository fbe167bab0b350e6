# Trino and stock PyIceberg fail a statement that has committed

- **Found by** models, before 60f72f1d.
- **Showed:** a reply is lost, the statement fails, and its rerun doubles the rows.
- **Cause:** neither client resends. A rerun has new files and a new snapshot id, like a second INSERT. HAProxy resends for them, but the Helm chart's service does not.
- **Fix:** the chart's service leads to a deployment of HAProxy. The chart links to `deploy/haproxy.cfg`, and puts a line for each pod in place of its three nodes. HAProxy reloads when a mounted file changes.
- **Not chosen:** a proxy in each node's pod, which would die with that pod. There is no switch to turn it off, since the nodes' own names stay open.
- **Cost:** two more pods, a second image and a hop. Not measured.
- **Left:** a reply that is lost between the proxy and the client, as when the proxy is killed. [Only the client can resend then](stock-clients-that-the-catalog-cannot-stop.md#a-lost-reply-fails-the-statement).
- **Test:** `TrinosLostReplyTest` and `test_stock_pyiceberg_survives_a_lost_reply` show what is left. `ChartAsProcessesTest.theServiceResendsAfterALostReplyAndFollowsNewCertificatesAndAddresses` runs the rendered proxy before real nodes, with TLS.
