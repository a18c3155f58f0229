# Models that were sent under a replaced token are saved after the replacement got its 200, if their server was paused

An independent check found it on real processes, and `adb4a9b2:lab/bugs/recovery/replaced_token_saves_models.py` shows it. The cause comes from reading the code.

**Promise:** P82 (docs/reference/limits.md: "once the replacement is acknowledged the old one saves nothing more on any server").

**Steps:** three servers. The token uploads models to s3, each unlike the one before. s3 is paused, and the token is replaced at s1. Two seconds after that has its 200, the models are read. s3 goes on, and they are read again. Up to six rounds.

**Expected:** they are the same, as with --control, where s3 is not paused. Got: some have changed.

**Cause:** ModelWriter.tryAll stamps the directory's row, and then sends the model to its shard with no intent. So Directory.fenceAndFinish has nothing to finish, settleLogs finds nothing in the log, and the shard checks no token.

**Fix.** An upload of a sensor's or a kind's model names its token by its hash, and the shard's leader judges that as it logs the entry, as it does for pushes (`Senders`). The leader logs no new field, so no cluster version is needed. A leader of 0.3.0 logs the field, which every release ignores as it applies the entry. It judges nothing, so this holds once all servers are upgraded.

A leader may be cut off from the metadata too. So the replacement now closes every shard to older metadata, and a leader refuses a write if neither its own copy nor the sender's is that new. A second entry then waits out what was logged before the closing was applied.

**Test.** `ModelOnItsWayTest`. No test has a kind's model, or a leader that is cut off from the metadata.

**Cost.** A replacement takes two entries in each shard. Afterwards a server that is cut off from the metadata gets no parts of answers from shards, and a leader that is reads no sensors, until it has caught up.
