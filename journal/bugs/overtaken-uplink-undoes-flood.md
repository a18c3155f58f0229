# An overtaken LoRaWAN frame replaced the newer value

**How it showed.** An independent check against the specifications delivered frame 5000 three seconds after 5001, through a radio gateway with no clock. A weir at 2.5 m then read 0.3 m.

**Cause.** The frame was made the device's newest before it was compared with the newest. For The Things Stack, counts were never compared.

**Fix.** `Uplinks` places each frame once, for both servers. A lower count within a minute, which no restart can have reached, is dated before the frame that overtook it. We first treated every such count as overtaken. But a device that restarts with a count that it had saved would then be ignored for many frames, so the other cases give a doubt.

**Test.** `UplinksTest.anOvertakenFrameReplacesNothing`.
