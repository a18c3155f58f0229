# A founder's old copy gained a server, and never gave way

**Found by** an independent check of recovery.

**How it showed.** The founder served from an old copy with no seeds, and a new server joined it. When the sound servers returned, complete answers from all four lacked a saved sensor. `adb4a9b2:lab/bugs/recovery/stale_founder_gains_server.py` shows it.

**Cause.** It looked for a later history only while it was alone. Both histories had one id and one generation, so their frames mixed.

**Fix.** A founder without seeds lets nobody join. If the operator makes it grow all the same, the two histories have different forks and exchange nothing. See [naming histories](../naming-histories.md).

**Test.** `LoneStartTest.shouldPassNothingOfItsOwnHistoryToANewServer` and `shouldCallNothingCompleteOnceItHasGrownAgainAndMeetsTheOthers`
