# A deleted gateway that is put again as paused can still be read through (open)

**Found by** an independent reading of the code. The simulation confirms it.

**How it shows.** A shard's leader is cut off from the metadata's servers. A gateway is deleted, put again as paused, and given a sensor, and all three writes are acknowledged. The leader still holds the gateway to be running, and has the sensor read.

**Cause.** `GatewayWriter` binds the shards to the new metadata only if the gateway existed, and `GatewayRemoval` does not bind them. A gateway that is put again looks new.

**Tried.** Binding the shards for every new paused gateway was reverted. It broke `MetadataChangeBesideFaultsTest`, which requires that a new gateway can be added while a shard is cut off.
Binding them in `GatewayRemoval` has not been tried. By the code, repeating the put binds them, since the gateway then exists.

**Test.** `GatewayPutAgainPausedTest` is expected to fail: the sensor is contacted once. With the deletion taken out, it passed.
