# `keys restore` brought back a secret that was renewed under another name

**How it showed.** A check of [the fix for revoked keys](revoked-before-restore.md) gave a secret a name that the backup lacks, renewed it there, and ran `keys restore --all`. The ended secret worked again (P85). Revoking it held.

**Cause.** A renewal overwrites the key's entry, and the restore looked for the old hash only among deleted entries and the backup's names.

**Fix.** [No write takes a secret that has ended](../ended-secrets.md), under any name.

**Test.** `ReplacementTest`, `EndedSecretsTest`, and `adb4a9b2:lab/bugs/recovery/renewed_secret_returns_from_older_backup.py`.

**Cost.** A cluster takes 50,000 secrets in its life.
