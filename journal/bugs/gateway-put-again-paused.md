# A deleted gateway that is put again as paused can still be read through

**Found by** an independent reading of the code. The simulation confirms it.

**How it shows.** A shard's leader is cut off from the metadata's servers. A gateway is deleted, put again as paused, and given a sensor, and all three writes are acknowledged. The leader still holds the gateway to be running, and has the sensor read.

**Cause.** `GatewayWriter` binds the shards to the new metadata only if the gateway existed, and `GatewayRemoval` does not bind them. A gateway that is put again looks new.

**Tried.** Binding the shards for every new paused gateway was reverted. It broke `MetadataChangeBesideFaultsTest`, which requires that a new gateway can be added while a shard is cut off.
**Fix.** A deletion now binds the shards before it is answered, as a pause does. So does one that finds no gateway, since it may be a repeat.

**Test.** `GatewayPutAgainPausedTest`, which was expected to fail.

**Cost.** While a server is silent and a shard has no majority, a deletion gets a 503 that says it is saved.
