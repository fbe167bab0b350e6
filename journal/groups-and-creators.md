# Groups, creators and appends only

A platform team had to grant to each person, give `admin` to every job that drops its own temporary tables, and give `write` to ingest jobs that should never delete.
docs/operating/security.md says what was built. The other options below were weighed by reading, and not built.

## Groups

- **Two prefixes.** With one name space, whoever can name a group at the provider would join the catalog's group of that name. No stored grant can start with
  `group:` or `oidc-group:`, so reading the claim by default gives nobody a right at the upgrade.
- **No row for a group.** It would need its own revocation notice and an id to tell it from a namesake. Removing a group deletes its grants and members in one command instead.
  A grant to a group that is in no rule is refused, which catches a typing mistake.
- **A membership is one more condition** of the command, beside the grant, and one more subject of `Revocations`. `AccessRaceTest` holds commands up for longer than a removal waits.
  A provider's membership cannot be a condition, since the ledger never sees it.
- A provider's principal can now commit without being in any rule, so an admin's search would have missed its keys. Each is remembered at its first change in 12 hours.

## Creators

"Owner" already means a table's node, so the code says creator.

| Option | Verdict |
| --- | --- |
| Grant `admin` on the name at each create | Grants stay with a name, so it would open the next table of that name. Every node would read all rules again at each create, and hold 30,000 more |
| A right of its own | It would outlive every grant, and need its own revocation, notice and listing |
| **A row by table id, which counts together with `write`** | Chosen. Revoking the grant is all the revocation that it needs |

The receiving node sends a *proviso* with the request, and the catalog checks it inside the command that drops or renames. An older node would not, so none is sent before cluster format 2.
A proviso says no to something, so it is set only from current rules. That costs an appender one read index for each commit.

## What an append is

The summary is the writer's word, and the catalog lets a snapshot that says `append` add delete files. Three weaker checks were rejected:

- "It removes no file" lets an equality delete through, and a new root in place of the branch.
- "It keeps every manifest" refuses Java's default append at each hundredth commit, when that merges manifests.
- "It keeps every path" lets a merge restate a file with other bounds or no rows, which hides it from scans as well as a deletion does.

So `KeptFiles` decodes the merged and the dropped manifests and compares each entry. That happens before the table's lock, and only when a manifest is dropped.
Spark, Trino and PyIceberg pass it with a merge at every commit.

An appender still writes its own summaries. It could claim another job's checkpoint there, [which is now refused](what-an-appender-can-harm.md).
