# A health check through `grep -q` failed on a healthy cluster

**How it showed.** An independent check, on a real server, ran `harbinger status | grep -q healthy` under `pipefail`. It exited with 1, 8 times of 8, and with 0 on aa481e6.

**Cause.** [The fix for lost output](lost-output-exits-0.md) took a reader that had left for a full disk.

**Fix.** Output that a pipe did not take fails only `keys`, whose secret is shown once, and `export`, as before.

**What failed first.** Writing the status in one piece was begun, and dropped, since it would mend only that command. A first test, which closed the pipe after one byte, passed without a fix.

**Test.** `LostReplyTest.aReaderThatHasLeftFailsOnlyACommandWithASecret` fails without the fix. The check's script passes, 5 times of 5.

**Checked.** On a real server, under `pipefail`, an independent check piped `status` and `keys` into `grep -q`, and `gateways` and `kinds` into `head -1`: 9 of 9 exited with 0. `status` into a full device, and `keys put` into a reader that had left, exited with 1.

**Cost.** If a pipe's reader dies, only its own exit status shows that.
