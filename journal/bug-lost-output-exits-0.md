# Commands exited with 0 though their output was lost

**How it showed.** A tester's lead, which a test confirmed: with its output on a full disk, `keys put` exited with 0, and its secret was gone. Every command but `export` did the like.

**Cause.** A `PrintStream` keeps its errors to itself.

**Fix.** `Main` asks for them before it exits. If any output was lost, it says so and exits with 1. `keys put --new-secret` then gives another secret.

**What failed first.** The first attempt passed.

**Test.** `LostReplyTest.aCommandFailsIfItsOutputIsLost` fails without the fix.

**Checked.** Not yet.

**Cost.** A command that is piped into `head` may now exit with 1, as `export` did already.
