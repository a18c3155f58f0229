# A search waited 4 s for a dead server, though the others had caught up

**How it showed.** `FiveCopiesTest.shouldAnswerWholeTwoSecondsAfterOneDiesWhileOthersRestart` failed for one seed after unrelated changes had shifted its timing. Four searches took 3.9 s and were incomplete, though every group had its leader within a second of their start.

**Cause.** The restarted replicas were a moment short of sound, and said that they lacked the shard. The call then asked the dead one, and waited out its time. It never went back to the others.

**Fix.** While a call waits only for silent servers, it asks those that had nothing again, each time that its wait has grown fourfold from 0.1 s. That is at most three more rounds.

**Test.** That case of `FiveCopiesTest`, unchanged.
