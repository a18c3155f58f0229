# A busy former gateway kept a sensor unread

**How it showed.** An independent check read it from the code. In the simulation an armed dock changed gateway, and the former one answered every probe with `BUSY`, while its status showed room. The new gateway was not asked to read the dock once in 30 minutes of demand.

**Cause.** A sensor's next probe is kept for [cancelling the old arm](old-gateway-arm-budget.md). A cancel that is not sent costs nothing and counts as no try, so it was repeated without end, and the probe was kept for ever.

**Fix.** A leader sends one such cancel in each period of 30 s, and keeps no probe back for the rest of it.

**Test.** `FormerGatewayTest.shouldReadThroughTheNewGatewayWhileTheFormerIsAlwaysBusy` had no read without the fix. It also requires the cancel once that gateway has room.

**Checked.** An independent check moved 24 CoAP docks from two real gateways to a third, 10 of them holding arms whose cancels failed, and watched for 290 s. The new gateway read both armed docks whose former gateway was swamped, at about 250 s; the eight behind the idle one each got one more cancel, and no dock had over three contacts. Nothing showed that the swamped gateway answered `BUSY` while its status had room, so this may not reach the bug itself.

**Cost.** After a cancel that fails, a search may take the probe, so the next try can come one refill of the budget later.
