# `status` said `healthy` just after a dead server returned

**Found by** an independent check of the operator's tools, with `adb4a9b2:lab/bugs/operating/healthy_while_copies_are_missing.py`.

**How it showed.** For a second or two the cluster was `healthy`, while that server held nothing and every group lacked a copy.

**Cause.** The check of servers went by who answers, and the number of copies to expect went by who is marked as down.

**Fix.** A server that answers and is still marked as down makes the cluster `degraded`.

**Test.** `TrueStatusTest`.
