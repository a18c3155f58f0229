# A voter that could not store the snapshot it needed kept its seat

**How it showed.** In burn seed 10001138 a server whose disk refused snapshots fell behind in one shard. That shard had two copies for the seven minutes until the disk was mended, with two spare servers.

**Cause.** The replica answered each offer, and its log was not full, so it never counted as unable to store. It is the twin of [the leader's case](leader-without-snapshots.md).

**Fix.** A follower that needs a snapshot while its disk refuses them cannot store. It is dropped after 5 s, and another server takes its place.

**Test.** `StoppedDiskTest.aVoterThatCannotStoreTheSnapshotItNeedsIsDropped` fails without the fix. The seed passes with it.

**Checked.** Nobody else has tried to break it yet.

**Cost.** None.
