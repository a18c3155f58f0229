# Pushed readings were too young once fast clocks were put right

**How it showed.** An independent check of clocks found it on real servers, with `adb4a9b2:lab/bugs/recovery/pushes_too_young_after_step_back.py`.
Three clocks were 120 s ahead. Once the servers took the right time, pushed readings had `age_s` 823 after 943 s.

**Cause.** A leader noted the time that it went by only when it dated a read or a report.

**Fix.** It notes that time every second, since pushes are accepted by it too.

**Test.** `ClocksPutRightTest.shouldGiveNoAgeThatIsTooYoungOnceTheServersTakeTheRightTime` gave the same 823 s before.
