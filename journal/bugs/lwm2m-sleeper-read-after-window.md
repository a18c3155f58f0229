# A sleeper was sent a read after its window

**Found by.** An independent check of the LwM2M gateway.

**How it showed.** A device that listens for 10 s was sent a read in the fifteenth second, and charged for it.

**Cause.** Leshan's presence service began the window again with each reply.

**Fix.** `Peer` counts the window from the last registration or update alone.

**Test.** `OddDevicesTest.aReplyDoesNotLengthenASleepersWindow`.

**Cost.** A device that does listen on after a read is left alone until it next wakes.
