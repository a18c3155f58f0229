# A restore into a new cluster revives a revoked key (open)

**Found by** an independent check of keys, as the third case of [revoked-key-returns](revoked-key-returns.md).

**How it shows.** A key is revoked after a backup, and that backup is restored into a new cluster. The new cluster has the key, with its old secret.

**Cause.** Only the old cluster recorded the revocation. A new cluster takes all of a backup's keys that it has not revoked itself, so that apps keep working.

**Not fixed.** No fix was tried. The new cluster cannot learn of the revocation, so a fix would have to keep every restored key off until the operator confirms it.
`restore` names the keys that it brings back. Revoke the key again, and take a new backup after each revocation.

**Test.** `KeyRevokedAfterBackupTest`, on real servers, is expected to fail: the new cluster lists the key.
