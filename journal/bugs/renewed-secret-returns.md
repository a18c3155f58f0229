# `keys restore` brings back a secret that was renewed under another name (open)

**How it showed.** A check of [the fix for revoked keys](revoked-before-restore.md) gave a secret a name that the backup lacks, renewed it there, and ran `keys restore --all`. The ended secret worked again (P85). Revoking it holds.

**Cause.** A renewal overwrites the key's entry, so nothing keeps the old hash, and the restore goes only by the backup's names.

**Fix.** None was tried, since it was found too late to test one. The metadata could keep a deleted entry for each ended hash.

**Cost.** None.

**Test.** `lab/bugs/recovery/renewed_secret_returns_from_older_backup.py` is expected to fail.
