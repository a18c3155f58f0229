# Two extreme frame counts ended the bridge

**How it showed.** An independent check of devices sent counts of -2^63 and 2^63 - 1. The bridge exited with "loss must be from 0 to 1".

**Cause.** Their difference overflowed.

**Fix.** A count outside LoRaWAN's 32 bits is read as no count.

**Test.** `UplinksTest.absurdCountsGiveNoAbsurdLoss`.
