# An overtaken LoRaWAN frame replaced the newer value

**How it showed.** An independent check against the specifications delivered frame 5000 three seconds after 5001, through a radio gateway with no clock. A weir at 2.5 m then read 0.3 m.

**Cause.** The frame was made the device's newest before it was compared with the newest. For The Things Stack, counts were never compared.

**Fix.** `Uplinks` places each frame once, for both servers. A lower count within a minute, which no restart can have reached, is dated before the frame that overtook it. We first treated every such count as overtaken. But a device that restarts with a count that it had saved would then be ignored for many frames, so the other cases give a doubt.

**Test.** `UplinksTest.anOvertakenFrameReplacesNothing`.

**An independent check of the fix found two more ways.** If the newest frame was a report of the battery, the overtaken one was dated just before that, and so after the flood. We had made up a date to give it a line in the feed. It now gives no reading, as the manual had always said.
And of two overtaken frames that came after a minute, the first left a doubt, but the second continued its count and ended that doubt. Frames up to the highest count now stay unsure for a minute. `UplinksTest` has both.
