# Ages too young after a clock was wrong (open)

**How it showed.** Two of the burn's seeds 10002001 to 10002130 failed the check of labels.

| Seed | Seen | Before it |
|---|---|---|
| 10002112 | A lone server gave `age_s` 0 for words that were 356 s old. The examples that we looked at were `unchecked`. | It restored the backup of a server whose clock was 16 minutes ahead. |
| 10002048 | Ages were 64 s too young. | A clock stepped back by 65 s, and every server was suspended. |

**Cause.** Not traced. The first is likely a restored reading that is dated in the future, and the second [a step back that hides part of a suspend](bug-suspend-under-wrong-clock.md). No fix has been tried.

**Test.** `WrongAgesTest` runs both seeds, and is expected to fail. Each needs a directed test, since any change of schedule can hide it.
