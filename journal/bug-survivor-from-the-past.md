# Lost servers return, and there is nobody to wait for (open)

**How it showed.** Found by reading the code, while [the wait](waiting-after-a-power-cut.md) was designed, and shown in the simulation. Servers that a recovery wrote off start on their folders while all that went on are silent.
They serve as the old cluster, and what they acknowledge is set aside later, if:

| Case | To them it is | Test, expected to fail |
|---|---|---|
| The survivor starts on a copy of its folder from before the recovery | A power cut after which every server is back | `WipedSurvivorTest.shouldAcknowledgeNothingBesideASurvivorOnACopyFromBeforeTheRecovery` |
| The recovery went on from the folder of a server that they had removed | The same | `ReturningLostServerTest.shouldWaitForASurvivorThatHadBeenRemoved` |

**Why it is open.** Every disk and every message is as after an ordinary power cut, so only a wait in both can help. For the first case that is a wait after every power cut of every cluster. For the second it is a wait for every
removed server that ever held the map, with nothing left that the operator could do to end it for good. Neither was built.

Lost servers could instead refuse to be written off by a folder that they had removed. Then nothing is set aside, but they would serve beside the recovered cluster for good, also when they start while it runs, which is harmless today.

**To avoid it,** empty a server's folder when it is removed, and start lost servers empty or while the cluster serves.
