# `credentials retire` cut off machines on shared certificates

**Found by** an independent check of the operator's tools, with `adb4a9b2:lab/bugs/recovery/retire_cuts_off_shared_certificates.py`.

**How it showed.** It exited with 0, and no sensor was read afterwards.

**Cause.** It checked only certificates with a name.

**Fix.** It also refuses while a shared certificate is accepted, and the newest authority has issued nothing to that role. Nothing records which machines hold a shared certificate, so it cannot check them one by one.

**Test.** `ExitCodesTest`.
