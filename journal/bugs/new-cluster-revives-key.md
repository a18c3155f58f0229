# A restore into a new cluster revived a revoked key

**Found by** an independent check of keys, as the third case of [revoked-key-returns](revoked-key-returns.md).

**How it showed.** A key was revoked after a backup, and that backup was restored into a new cluster. The new cluster had the key, with its old secret.

**Cause.** Only the old cluster recorded the revocation. A new cluster took all of a backup's keys that it had not revoked itself, so that apps kept working.

**Fix.** `restore` adds no key, and names those that the cluster lacks. The operator confirms them with `keys restore FILE NAME...`, or `--all`.

| Option | Result |
|---|---|
| Name the keys, and ask the operator to revoke again | The old way. A leaked key works until then, and for good if a script ran the restore. |
| Store restored keys as switched off | It needs a new field that 0.3.0 would ignore, so the keys would work in a cluster whose upgrade is not finalized. Not built. |
| An option of `restore` | Whoever leaves it out has to restore again, which spends every budget again. Not built. |
| **A command of its own** | Chosen. It changes no format, and uses the route that the restore used. |

**Cost.** One more step, and apps with keys get a 401 until it is taken.

**Tests.** `KeyRevokedAfterBackupTest`, which was expected to fail, and `RestoreAccessTest`.
