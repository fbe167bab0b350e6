# Access fails closed

Two known issues left access open where a node could not know whether it had been revoked.

## Two clusters write the same notice

Between a restore and its takeover both clusters run. Each numbers a subject's revocations from the count in the backup, so both
can write notice 1. The restored one has then counted that number, and never learns of the other's. It showed as a grant that the
restored cluster lowered from admin to write, that the old one revoked, and that could still write after the takeover.

| Option | Verdict |
| --- | --- |
| Put the cluster's id in each notice's name | The first plan. A reader must then list the folder, which some FileIOs cannot, and an old cluster on 6335daf writes no id |
| Put the id in the notice's content, and look again at the takeover | Without conditional writes the restored cluster can overwrite the other's notice |
| Count none of a restored cluster's own notices until its takeover | One line, and closed. But the takeover would lock every secret that the operator had just given again |
| A second series of notices for a cluster that has not taken over | Two such clusters still collide |
| **Make each level of a grant a subject of its own** | Chosen |

I first took the collision for the bug. Going through the kinds showed that it is nearly always harmless: if both clusters rotate a secret,
remove a principal or revoke a grant, what the backup had is gone either way. Only a lowering shared its subject with something stronger.
With one subject for each level, two notices of one name always mean the same, and no id is needed. It also keeps a grant that was raised
and lowered again after the backup, which used to be removed.

It costs up to two more reads of storage for each grant at a restore, and one for each level when a grant is raised. A node of 6335daf
that is cut off in the middle of a rolling upgrade does not see a lowering, for its monitoring only.

## Monitoring on a node that reaches nothing

Such a node went by its last rules for an hour. Refusing whenever storage is silent had been
[rejected](bugs/KS4-monitoring-on-a-cut-off-node.md), rightly: reads stop 30 s into a storage outage, so every node then looks cut
off, and Prometheus would go blind just as `WaybillStorageUnreachable` is due. The missing fact was that such a node still hears a
leader, who sends it every revocation. So silence now shuts out all but `admin` only on a node that has no leader either.

If storage and a majority are down together, other monitors see the nodes as down, and `WaybillNoLeader` fires on that.

## Opening a cluster takes a setting

A missing setting must not open a cluster, so each way to an open one needs the operator's word.

| What is missing | What the node does | The word |
| --- | --- | --- |
| TLS or authentication, beyond loopback | It does not start | `insecure=true` |
| The secret, in a cluster that has had authentication | It serves nobody, and halts once its log shows that (`MissingSecretTest`) | `auth.off=true` |
