# The chart's proxy stopped with DNS, and could fail to start

These came with the fix of BR15, and no release had them.

## An outage of DNS

- **Found by** the tester `v2-python`, a model.
- **Showed:** after 30 s without an answer from DNS, the proxy gave 503 to every request, in front of three healthy nodes.
- **Cause:** by default HAProxy forgets an address that it cannot confirm for 30 s.
- **Fix:** it keeps each for 24 days, about the most that it allows. A new answer still replaces it at once.
- **Test:** `ChartValuesTest.theProxyKeepsItsAddressesThroughAnOutageOfDns` reads only the configuration. The tester's run, with real nodes and HAProxy, now holds.

## The limit of open files

- **Found by** the full test run, where the limit is 20,000.
- **Cause:** a fixed number of connections needed 32,128 files, and HAProxy exits if it cannot have them.
- **Fix:** `fd-hard-limit` caps what it asks for, and it makes do with less.
- **Test:** `ChartAsProcessesTest`, which failed there.

## A reload

- **Found by** `v2-python`.
- **Showed:** over five reloads, 4 of 4,193 and 26 of 10,245 requests got 503. Without reloads, none of 11,507 did.
- **Cause:** with `init-addr none`, the new process accepts before it knows any address.
- **Fix:** `init-addr libc,none`. With real HAProxy, a stub node and DNS that took 30 ms, five reloads gave 503 to 95 of 3,977 requests before, and to none of 3,552 after.
- **Cost:** while DNS is down, a start or reload waits for its lookups to time out. The new process could not serve then anyway. A file of the servers' state would mend that too, but needs a socket client in the image.
- **Test:** `ChartValuesTest.theProxyKnowsItsAddressesBeforeItAccepts` reads only the configuration.
