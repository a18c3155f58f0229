# An ended secret never returns

## The problem

Revoked secrets had come back in several ways, and each had been mended by a case of its own: [by name](bugs/revoked-before-restore.md), by other names, and by the hash in a deleted entry. Three ways were left.

- A secret that was [renewed under a name that the backup lacks](bugs/renewed-secret-returns.md) returned with `keys restore`.
- A replaced token returned in a restored cluster, and an older backup brought back a key that a later one had seen revoked.
- A forced recovery of the metadata can lose its last changes, and so a revocation.

## The rule

A secret that the metadata knows, and that is not in force, has ended. No write puts one in force again, as a key or as the token. `MetadataWriter` checks that for every write of the operator's, so no route has a case of its own.
A backup lists the ended hashes, and a restore ends them in the cluster that takes it. That revokes any key which has one, so the order of two restores does not matter.

| Where to keep the hashes | Verdict |
|---|---|
| A new kind of metadata entry | The plan. It needs cluster version 10, so nothing would be remembered until the upgrade is finalized, and nothing that 0.4.0 renewed. |
| A list in the cluster's entry | Every change of that entry would copy the list to every server. |
| **The records that order writes** | Chosen. Each write to a key already leaves a record named after the hash of its old and its new secret, and none is ever deleted. The hashes had been there all along, and only the token's was missing. It needs no format, works before finalizing, and covers what 0.4.0 renewed. Two writes that name one hash also conflict, so none can slip past an ending. |

The search of deleted entries in `KeyWriter` is gone. **One old case had to stay.** An operator can revoke a name in a new cluster before its key is restored, when there is no hash to remember. So `keys restore` still leaves out a name that was written here.

One secret may no longer be both a key and the token, since ending it as one would leave it working as the other.

**The bound** is 50,000 secrets. Past it, no key gets a new secret, while revoking, replacing the token and restoring still work. We chose refusing over forgetting the oldest, because a secret does not get safer with age.
By an estimate of 0.6 kB each, that is 30 MB on every server, which is less than the limit on gateways allows. It is 1,000 keys renewed monthly for four years. Those records grew without any bound before.

## After the metadata is forced

Here the record of the ending is itself lost, so only the operator knows. Every key is off until it is confirmed or gets a new secret.

| What "off" means | Verdict |
|---|---|
| Revoke the keys | Every app would need a new secret, and secrets are built into apps that the operator does not control. |
| Answer 401 | Our clients take that as final, and a bridge exits on it, so each source would need a restart by hand. |
| Serve an app's key as if it had none, where that is allowed | It would leak nothing, and keep searches going. But whether an app works would then depend on a setting and on its origin, and the apps would share the anonymous quota and its allowance of reads. Not built. |
| **Answer 503, with the command to run** | Chosen. Sources keep their readings and try again, and apps recover by themselves. The operator has just run the recovery, so is at the keyboard. |

The recovery sets one number, `keys_off_epoch`, and a key is off while its own `confirmed_epoch` is lower. A flag on each key would have needed a write of all keys inside the recovery.
Comparing the key's entry version with that of the forcing needs no field in the key. But a second forcing rewrites every entry, and would have turned on the keys that were still off.

The token stays on, since the operator needs it to confirm anything. If its replacement was lost, the operator finds out at once, because the new token is refused.

## Tests

`EndedSecretsTest` runs seeded, overlapping writes of every kind on three servers, and the limit. `UnconfirmedKeysTest` and `ReplacementTest` have the recovery and the restore.

## What it costs

- Apps with keys get no answers between a forced recovery of the metadata and `keys confirm`.
- A program that revoked a key and later put the same secret back, to suspend an app, must now make a new secret.
- A backup grows by 67 bytes for each ended secret, before compression.
- A server that is cut off still takes a revoked key, since searches must outlast the metadata. The manual lists that as a limit.
