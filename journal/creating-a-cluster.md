# Only the operator creates a cluster without seeds

**The problem.** A server with `--create` and no seeds cannot tell its first start from a start on a new disk. [The last fix](bugs/create-left-on.md) left a file, `created-NAME`,
beside the credentials. But a machine that is rebuilt loses that file together with its data, since its credentials are copied in again. An independent check showed this on three real servers.
After a power cut the rebuilt founder was up first. It answered `complete: true` with none of 120 sensors, and acknowledged five writes that the real cluster never had.
The file also forced the systemd unit to keep the credentials writable.

**Why no file can help.** Whatever a start reads can be lost with the disk, while the command line comes back from the unit file. Creation must be an event, and not a property of a start.

| Option | Verdict |
|---|---|
| Keep the file, somewhere else | Every place on the machine is lost with it. |
| A `--create` that exits once it has created | It is still put in start scripts, before the real start, and needs the data folder while the server is stopped. |
| Require three seeds | A cluster of one is how most people start. |
| **A one-off request to the running server,** as with CockroachDB's `init` | Nothing that a supervisor repeats can create a cluster. |

**The design.** `POST /v1/cluster` runs the same `Founder` as before. The differences follow from an operator waiting for the answer:

- There is no map yet, so the token is checked against the server's own `operator.token`, which is read for each request. Once there is a map, only the token in force counts.
- It gives up after 10 s and names the silent seed. It does not go on in the background, so a refusal means that nothing will be created later.
- It is refused if a cluster exists. A repeat after a lost reply gets that 409 too, which is true and harmless.
- The command takes exactly one URL. With two, its repeat could create a second cluster on a second server without seeds.

`--create` with seeds stays, since there another server vouches that no cluster exists. `demo` and `trial` use the request for every size, and a demo that carries on from its folder never sends it.
The burn now leaves `--create` on for every founder, and relies on the product's rule.

**What was given up.** The file also named the founder's cluster, so that on a new disk it joined [no earlier cluster](bugs/wiped-joins-earlier-cluster.md) with the same credentials. Now it joins the first that calls, as every
other server without seeds always has. The alternative was to join nobody without seeds. That is safer beside a forgotten cluster which has the same credentials and still calls the same name and address.
But every cluster that grew from the tutorial would then stay a server short after losing that disk, until someone changed its command line. The manual says to give every server seeds, and each cluster its own credentials.

**Deleted.** `Creation`, the mark's reader and writer, `NodeConfig.clusterId`, `Roster.expect`, and the unit's `ReadWritePaths`.

**Tests.** `CreationTest` runs a real server with read-only credentials through a creation, a restart and a new disk. `NewClusterTest` has the refusals. The check's script now passes.

## An independent check

Three real servers ran as an unprivileged user, with read-only credentials. No attempt made two clusters.

| Attempt | Result |
|---|---|
| A seed is paused | A 503 that names it, after 11 s. Nothing was created when it woke. |
| The request goes to all three at once | One cluster. Each says that it created it. |
| The server is killed 0.25 s into the request, and is asked again | One cluster |
| A founder without seeds is wiped while its cluster runs, and is told to create | A 409, and it joins its cluster |
| The server or a seed is killed **and wiped** about half a second into the request | No cluster. All three refuse further requests, since they have taken the id of a cluster whose map was never written. |

The last row [has since been fixed](bugs/wiped-during-creation.md).

`CreationTest` is as strict as before, except for the case under "What was given up", which no test holds now.
