# Commands exited with 0 though their output was lost

**How it showed.** An independent check's lead, which a test confirmed: with its output on a full disk, `keys put` exited with 0, and its secret was gone. Every command but `export` did the like.

**Cause.** A `PrintStream` keeps its errors to itself.

**Fix.** `Main` asks for them before it exits. If any output was lost, it says so and exits with 1. `keys put --new-secret` then gives another secret.

**What failed first.** The first attempt passed.

**Test.** `LostReplyTest.aCommandFailsIfItsOutputIsLost` fails without the fix.

**Checked.** An independent check ran 12 commands with their output on a full device, and one with it closed, beside a real server: all exited with 1 and said why. But under `pipefail`, `status | grep -q healthy` exited with 1 on a healthy server 8 times of 8, where aa481e6 exited with 0 in 5 of 5.

**Cost.** `keys` exits with 1 if its pipe's reader leaves early, as `export` did already. At first [every command did](status-into-grep-fails.md).
