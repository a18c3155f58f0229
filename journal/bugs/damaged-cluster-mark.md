# One flipped bit in `.cluster` kept a server from starting

**How it showed.** An independent check found it in [the promise check](../promise-check.md), seed 6202. The file was cut to 17 bytes, and the server exited 118 times with "belongs to another cluster". A flipped bit did the same.

**Cause.** The file had no checksum, so any damage but emptiness read as another owner.

**Fix.** A second file holds its checksum, and a mark that fails it is written anew. The mark's own format is unchanged. One that 0.1.0 wrote gets its checksum at the first start; if it is damaged before that, the refusal says to delete it.

**Test.** `FileDiskTest.aMarkThatIsCutOrChangedIsWrittenAnew` fails without the fix.

**Checked.** An independent check ran the script again on three real servers. One started and was healthy in all 11 cases, among them a flipped and a cut `.cluster`. Damage to the checksum's file was not tried.

**Cost.** Another cluster's folder with a damaged mark now opens, as one with an empty mark did. It is then kept apart by [its cluster's id](../cluster-identity.md), unless 0.1.0 created both.
