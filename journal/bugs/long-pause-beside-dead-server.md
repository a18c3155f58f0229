# Two sound servers of three stopped after a long pause

**Found by** an independent check of the fixes for rival histories: `lab/bugs/recovery/long_pause_beside_dead_server.py`.

**How it showed.** One server was paused for 33 s, and another died meanwhile. The two that were left had no leader 90 s later, and `status` advised a forced recovery. Release 0.3.0 went on.

**Cause.** The [guard for paused servers](paused-lost-servers-go-on.md) took the word only of a server with a leader, or of every holder. The running server could have no leader without the woken one. That one gave up after 5 s, and its restart gate then needed the dead one.

**Fix.** A notice says whether its sender is a seat that ran all along. Such a seat would have answered a recovery, so its word ends the doubt, as it already did after a stop. A woken server that reaches nobody for 5 s still counts as restarted.

**Test.** `LongPauseTest`

**What remains.** If both others were paused, a recovery may have gone on from the third meanwhile. The two hear the same silence whether it is dead, or recovered and cut off, so they must wait in both cases. `shouldGoOnWhenBothOthersWerePaused` is expected to fail.

**Looked at again.** That reason is out of date, since a recovery in place now needs two servers of three. But a rescue needs only the third one's folder, and calls nobody. An operator who finds two servers frozen for minutes may well run one.
The two then wake to the same silence as beside a dead server, and whatever they acknowledged would be missing from the new cluster. `shouldAcknowledgeNoWriteWhenTheThirdWasRescuedDuringThePause` shows that the wait prevents that.
The manual does not promise that a rescue stops running servers, so the wait could be dropped without breaking its word. We keep it, because it trades one command for lost writes.
