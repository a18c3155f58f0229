# A lowered capacity made replicas differ

**How it showed.** A dock read 40, and its capacity was corrected to 10. After one replica restarted, it alone had no reading. It alone then took
an older cached value, and a client saw `seq` 1, 1, 2, 1.

**Cause.** Building a state dropped a reading that the capacity ruled out, and changing the capacity in place did not.

**Fix.** Both make the same check. That is not enough for replicas that already differ, or for one that replays an old entry which another holds
in its snapshot: by then they may have taken different readings.

| To bring those together | Verdict |
|---|---|
| Forget the readings of every sensor that was ever changed | A storm of reads at the upgrade. |
| Take the leader's | A follower may have shown a higher number. |
| **Each replica logs its own once, and all take the highest number** | Safe in any order and at any time, and no number goes back. `Comparison` does it. |

Their models may still differ by that one reading's lesson. Ledgers never did.

**Tests.** `LoweredCapacityTest`, and `DifferingReplicasTest` for the comparison; both fail without their part. `RebuiltStateTest` applies random
commands, arms and gateways included, to a state that is rebuilt at random and one that never is. It finds this bug in six of its eight seeds, and no other.

**Cost.** After the upgrade each replica logs about 40 bytes for each sensor that has been changed, 500 a second. Until it has, replicas that differed still may.

**An independent check** [replayed both releases' logs](../upgrade-to-0.2.0.md) against their snapshots. For aa481e6 a lowered capacity was the only difference. For 47b4fe5 it found
[readings that the comparison missed](impossible-reading-differs.md).
