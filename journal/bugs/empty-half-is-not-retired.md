# A deleted kind's empty half was not retired

**Found by** reading the code.

**How it showed.** Only in the simulation: the deletion ended, and the half had not been retired. Once its image arrived, it could have given a server with old metadata an empty answer for the next kind of that name.

**Cause.** A group with no contents ignores the command, and `KindRemoval` did not look at the reply.

**Fix.** The deletion repeats the command until the group has its range, or has left the metadata. No rule of the shard changed.

**Test.** `DeletedKindTest.shouldRetireAHalfThatWasStillEmpty`.
