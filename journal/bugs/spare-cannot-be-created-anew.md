# A spare could not be created anew

**How it showed.** An independent check of [the guard against a second `create`](create-twice.md) followed the manual, and created a spare anew after it had tested a backup. That was refused, so the guard had caused it.

**Cause.** The note beside the credentials was written for any gateway with an address, even one that the restore had paused.

**Fix.** It is written only once such a gateway is not paused.

**Test.** `lab/bugs/operating/spare_cannot_be_created_anew.py`.
