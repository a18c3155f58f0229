# Ages too young after a clock was wrong (open)

**How it showed.** Two of the burn's seeds 10002001 to 10002130 failed the check of labels.

| Seed | Seen | Before it |
|---|---|---|
| 10002112 | A lone server gave `age_s` 0 for words that were 356 s old. The examples that we looked at were `unchecked`. | It restored the backup of a server whose clock was 16 minutes ahead. |
| 10002048 | Ages were 64 s too young. | A clock stepped back by 65 s, and every server was suspended. |

**Cause.** In the first, a restored reading was dated in the future, and passed for new when that date came. In the second, a server whose wall clock was behind counted only the part of a suspend that took it ahead.

**Test.** `MisdatedEvidenceTest` and `SuspendWithWrongClockTest.shouldCountAllOfASuspendAfterAStepBack`, both expected to fail.
