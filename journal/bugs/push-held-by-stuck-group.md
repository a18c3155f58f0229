# A push to a group without a majority was held for 30 s

**How it showed.** An independent check of writes found it (`adb4a9b2:lab/bugs/writes/push_held_by_stuck_group.py`). Other writes were refused within 2 s. The push's 503 blamed a move or a split, and named no server.

**Cause.** Pushes share their look-ups in the directory. That step has a deadline of its own, which waited through the lack of a majority, and every failure of it meant "try again".

**Fix.** The shared step hands that failure to the requests that need the partition, and each refuses as any write does. A push for a sensor in the middle of a move to a stuck shard still waits.

**Test.** `PushWithoutMajorityTest`, in which the refusal took 31 to 33 s before.
