# `keys restore --all` added a key that had just been revoked in the new cluster

**Found by** a review of the fixes to keys, and then shown in a test.

**How it showed.** The operator creates a new cluster, revokes a leaked key there, and then restores the backup's keys with `--all`. The leaked key works again.

**Cause.** A restore looked for the deleted entry of a key. The new cluster had never had the key, so the revocation left none.

**Fix.** Every revocation leaves the record of its write, so a name that has such a record and no key counts as revoked. The command also sends the other names that a secret has in the backup, since a revocation ends it under all.

A check of that fix made a new key under the revoked name, and the old secret came back under its other name (`lab/bugs/recovery/revoked_secret_returns_under_other_name.py`). A name that now has another secret counts as ended too.

**Cost.** One more optional field in a request that no release had. A name that was revoked by mistake needs a new key.

**Test.** `RestoreAccessTest.aKeyThatWasRevokedBeforeItsRestoreStaysRevokedUnderEveryName`
