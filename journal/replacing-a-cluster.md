# A cluster that replaces another

## The problem

Until 0.4.0, the manual replaced a lost cluster on its old `credentials` folder, so that the gateways would accept the new servers. It asked the operator to make sure that the old ones could never start again.
Nobody can promise that of a site that has lost power. An independent check followed the manual, and then let the old machine boot:

- Both clusters read through one gateway, and a sensor had 31 contacts in 2,993 s. The gateway's fence compared generations only within one cluster id.
- The old cluster acknowledged a write with the current token, which the new cluster then lacked.
- `create` took `credentials/operator.token` again, so a token that had been replaced after a leak had full power.

Nothing can tell the old servers that they were replaced. They may reach nobody, and the backup was taken before. So the cure has to be in what everybody else accepts.

## The rules

| Rule | What it closes | Where |
|---|---|---|
| The replacement has new credentials and a new token, and `restore` refuses otherwise. | The old servers reach neither the new ones nor a gateway that has moved. A writer with the new token cannot write to them. | `RestoredAccess` |
| A gateway serves the first cluster that sends it a probe, until it restarts. | Two clusters that were created with one set of credentials | `ServedCluster` |
| A gateway that a restore paused is resumed only after it has answered, and budgets count as spent after that. | The old cluster empties a sensor's bucket, the gateway moves, and the new cluster spends a full one. | `GatewayCensus`, `GatewayWriter` |
| After a take-over, clients are told the old id with a higher generation. | Clients that have heard the new cluster refuse the old, with no change to any client. | `Topology.statedGeneration` |

The lab's field runs the same `Relay` as the real gateway, so the second rule holds in every simulation too.

## Options

| Option | Verdict |
|---|---|
| Keep the credentials, and give the replacement the old id with a higher generation | No gateway would need a restart. But a gateway has no disk, so after its restart it would serve whichever cluster called first, and both would keep one token. Not built. |
| Only new credentials | It leaves two clusters from one `init`, which the manual of 0.4.0 itself produced for a spare. |
| Only the gateway's choice | It lasts until the gateway restarts, and does nothing for writers. |
| Bind the gateway at any request, and not at a probe | A spare asks paused gateways for their status, so it could take one from the live cluster after a restart. Not built. |
| Find out who answers from the shards' links | A new cluster has no sensors yet when it resumes its gateways, so no shard has a link. The server that takes the request opens its own connections. |
| Add a fixed step to the stated generation for each take-over, so that no clock matters | Say A is replaced by B and B by C, and then A's backup is restored into D. D would be one step up and C two, so clients would refuse the only live cluster. The number follows the epoch that versions leap to, and so the wall clock. |

## What the first design had wrong

It was written before any code, and these gaps showed while building it.

- **A gateway that was added by hand before the restore was never paused,** so the third rule never applied to it. It could stay with the old cluster for an hour, while the new one's buckets filled. A take-over now also pauses a running gateway that does not answer.
- **New credentials did not imply a new token.** `operator.token` is a plain file, and copying the old one is the natural way to spare one's scripts. So a backup has the token's hash, and the restore refuses that too.
- **"`keys restore` brings back no push key" left `PUT /v1/keys` with `secret_hash`.** A take-over now [ends](ended-secrets.md) the backup's token and push keys.
  Our first thought was to end them at every restore. But a spare's backup would then list the live cluster's push keys as ended, and restoring it there would revoke them all.
- **A cluster from 0.1.0 could not have restored its own backup.** It has no id, so every backup counts as another's, and its credentials are old. Two missing ids now count as equal for this check.
- **A take-over that resumed nothing looked healthy.** `status` now names the gateways that a restore has left paused, once the cluster has taken over.

## Tests

`ReturningClusterTest` runs both clusters in one simulation with the same credentials, which is the worse case. `ReplacementTest` has the commands over real TLS, and `RelayTest` the gateway's choice.
`lab/bugs/budget/old_cluster_returns_after_restore.py` and `adb4a9b2:lab/bugs/recovery/replaced_token_returns_with_restore.py` repeat the check's steps on real processes.

One guess was wrong. A new test expected more than 8 reads in the half hour after a gateway was resumed, and saw exactly 8. The documented pauses allow reads at 260 s and 910 s and then every 130 s, which is 8, so the expectation was corrected.

## What it costs

- Every gateway needs a new certificate and a restart after a loss, and every source a new key. Until then its sensors are answered by forecast.
- A gateway must be restarted whenever its cluster is created again, even in a trial.
- A gateway that is down cannot be resumed ahead of time after a restore. A take-over waits 4 s for silent gateways, for each 1,000.
- A spare that 0.4.0 created with the live cluster's credentials must be created again.

## What stays open

- The old cluster still answers callers that know only it, and keeps what a writer with an old secret sends.
- A sensor that is given to another gateway, while the old cluster reads it through its first, has two budgets.
- Two clusters with one set of credentials can swap a gateway at its restart. The one that gets it may have a full bucket, which is 3 contacts.
- A recovery that is forced on the old cluster after the take-over gives it the higher generation.
