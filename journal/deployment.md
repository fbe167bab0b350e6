# One StatefulSet, whose readiness outlasts an election

**Problem.** Platform teams install with Helm, and there were only files for systemd. There is no container engine where this was written, so the options
below were weighed by reasoning, except where a result is given.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Readiness | A prompt `/readyz` empties the service in each election. `/livez` lets an update or a drain stop the next voter while the last still catches up | `/readyz` with eight failures in a row. The cost is that a sick pod gets new connections for about 15 s |
| Zones | A StatefulSet for each zone knows its zone on any Kubernetes, but Helm would update all at once and lose the majority. Reading the Node object needs a cluster role | One set, and the pod's topology label, which needs Kubernetes 1.35 |
| Spreading | An even spread of all pods can put two of three voters in one zone | A hard constraint on the voters' indexes alone. With the real scheduler and two zones, the third voter stayed pending and both non-voters were placed. It was placed once a third zone appeared |
| A node's own address | A short name resolves through DNS, which may still give the last pod's address, and the Raft port could not bind | The full name, which the kubelet writes into the pod's hosts file |
| The admin secret | Generating it needs `lookup`, which is empty under `helm template`, so each sync would change it | An existing Secret |
| Restore | An init container would run again at each start. Swapping the set's command for `sleep` rolls one pod at a time, and the way back stalls, since one node alone is never ready | `maintenance` scales to zero and puts a plain pod on each claim. It is off by default because it stops the catalog |
| The Python package | A wheel would make `./waybill package` need Python and a build backend | Its sources, which pip installs |

Kubernetes gives each pod variables that describe the namespace's services. A service named `waybill-client` would thereby set `client.*` properties, so service links are off.

## Addresses that change

The JVM remembers an address for 30 s, and an unknown name for 10 s. `serve` now sets 2 s and 1 s. A system property cannot set the second, because the JDK's
`java.security` file has a value for it, which wins.

One node of three was killed just after the cluster formed, and started at another loopback address, with names from a hosts file. These are the times from its
`/livez` to its `/readyz`, in alternate runs on a busy machine:

| Caches | Runs |
| --- | --- |
| 30 s and 10 s | 17.7 s, 18.1 s, 21.4 s |
| 2 s and 1 s | 0.12 s, 0.04 s, 0.03 s |

The first try at this failed, because Vert.x resolves `http.bind` with its own DNS client, which ignores `jdk.net.hosts.file`. Give it an address in such a test.
