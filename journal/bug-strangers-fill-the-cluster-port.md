# Silent connections kept servers apart

**How it showed.** 4,200 connections that never showed a certificate kept a real server from connecting.

**Cause.** At 4,096 connections, the newcomer was the one to be closed.

**Fix.** The oldest unfinished handshake of the host that has most is closed instead. Gateways share the code.

**Test.** `NetworkTest.silentStrangersMakeRoomForAServerAndNeverDisplaceOne`, which fails without the fix.

**Checked.** The script that showed it passes on real processes. No independent check has tried to break it.

**Cost.** None. Strangers can still hold 4,096 descriptors, for 10 s each.
