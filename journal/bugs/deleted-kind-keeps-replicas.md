# A deleted kind's replicas were rebuilt without end

**Found by** an independent check of the operator's tools, with `lab/bugs/recovery/deleted_kind_keeps_replicas.py`.

**How it showed.** One check of `/readyz?caught_up=true` in 15 failed, and after many deletions no new kind fitted in the heap.

**Cause.** Each server drops abandoned groups on its own timer. The others still led the group, and gave it a new replica.

**Fix.** A server takes no seat in a group that its metadata has given up. A faster timer would only have narrowed the race.

**Test.** `DeletedKindTest.shouldDeleteItsReplicasOnServersThatStartedApart`.
