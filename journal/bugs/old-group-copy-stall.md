# Copying an old group held up its loop

**How it showed.** A new replica of a group with three years of entries held its loop for 16 s to install 17 bytes.

**Cause.** MicroRaft clears each index between the start of its log and a snapshot, one by one.

**Fix.** When a snapshot is over a million entries ahead, the replica starts again from it. It keeps the bar that its gate has found, since the process has forgotten nothing; asking again could wait for a server that has died since.

**Test.** The reproduction asserted that 3.8 billion entries take under a second. `OldGroupTest` has 2^60 instead, which no machine can visit, so its timeout only ends a run that has failed. It fails with only the fix taken out.

**Checked.** An independent check sent every installed snapshot down the new path, in 150 seeds of the replication burn and 900 of a group that grows under kills and power cuts. Nothing broke.

**Cost.** None.
