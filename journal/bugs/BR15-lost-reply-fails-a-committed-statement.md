# Trino and stock PyIceberg fail a statement that has committed

- **Found by** models, before 60f72f1d.
- **Showed:** a reply is lost, the statement fails, and its rerun doubles the rows.
- **Cause:** neither client resends. A rerun has new files and a new snapshot id, like a second INSERT. HAProxy resends for them, but the Helm chart's service does not.
- **Open,** rank 2.
- **Suggested fix, untried:** have the chart put `deploy/haproxy.cfg` in front of the nodes.
- **Test:** `TrinosLostReplyTest` and `test_stock_pyiceberg_survives_a_lost_reply`. No test covers the chart's part.
