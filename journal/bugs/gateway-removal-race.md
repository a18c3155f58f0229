# A gateway was removed as its first sensor was registered

**Showed.** A gateway was removed as its first sensor was registered. Both got a 200, and every backup then failed.

**Cause.** The removal looked in the shards and then deleted, and nothing stopped a registration in between.

**Fix.** `GatewayRemoval` works as a kind's does. It closes the gateway in the map, fences writers with older maps in each directory partition, which also says whether an intent names the gateway,
and only then looks in the shards. A sensor that the bug has stranded is mended by putting its gateway again.

**Tests.** `GatewayRemovalTest` and `GatewayRemovalRaceTest` failed before the fix. The second now also tries 80 offsets between the two writes, with either first. An independent check found that as strict as the 40
before, with [the same reservation](kind-put-again.md) as for kinds.

**Checked.** An independent check raced removals and puts of a gateway with registrations, moves, splits and a pause, on five servers, 480 times. The gateway went in 149, and no sensor was ever left behind one that was gone.

**Cost.** Removing a gateway needs every directory partition. If it is cut short, the gateway takes no sensors until it is put or removed again.
