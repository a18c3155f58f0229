# Models that were sent under a replaced token are saved after the replacement got its 200, if their server was paused (open)

An independent check found it on real processes, and `lab/bugs/recovery/replaced_token_saves_models.py` shows it. The cause comes from reading the code.

**Promise:** P82 (docs/reference/limits.md: "once the replacement is acknowledged the old one saves nothing more on any server").

**Steps:** three servers. The token uploads models to s3, each unlike the one before. s3 is paused, and the token is replaced at s1. Two seconds after that has its 200, the models are read. s3 goes on, and they are read again. Up to six rounds.

**Expected:** they are the same, as with --control, where s3 is not paused. Got: some have changed.

**Cause:** ModelWriter.tryAll stamps the directory's row, and then sends the model to its shard with no intent. So Directory.fenceAndFinish has nothing to finish, settleLogs finds nothing in the log, and the shard checks no token.

**What was tried.** No fix yet. The script is expected to fail.
