# A founder's old copy trusted an empty seed

**Found by** an independent check of replication.

**How it showed.** The founder started on a copy from when it was alone, and its seed on an empty folder. The two served, and the three sound servers later answered from their history. `adb4a9b2:lab/bugs/replication/old_founder_trusts_empty_seed.py` shows it.

**Cause.** Any answer from a seed ended the founder's wait. Once that seed had joined, the founder no longer counted as alone, and nothing told the two histories apart.

**Fix.** Only a later log or the operator ends a lone voter's wait. See [naming histories](../naming-histories.md).

**Test.** `FoundersOldDiskTest.shouldNotTakeAnEmptySeedsAnswerAsLeaveToGoOn`
