# Lost servers went on if they were restarted soon after waking

**Found by** an independent check of the fixes for rival histories: `lab/bugs/recovery/woken_lost_servers_restart.py`.

**How it showed.** Three of four servers were frozen through a recovery, and then woken and restarted. Their complete answers lacked a sensor, and a write that they acknowledged was lost.

**Cause.** The overdue timer of `Absence` stamped `map.held` as soon as the process woke. The doubt was only in memory, so the next start took the absence for a short one.

**Fix.** The file is not stamped while the server is unsure. The time is read before that check, so a pause between the check and the write does no harm.

**Test.** `LeftBehindTest.shouldMakeLostServersWaitThatRestartSoonAfterWaking`
