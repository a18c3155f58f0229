# The pause of a gateway that was put again did not bind the shards

**Who found it.** An independent reading of the code of 0.3.0.

**How it showed.** In the simulation, a new gateway's pause was acknowledged while a shard was cut off from the metadata. That shard could have missed the removal of a running gateway of the same name.

**Cause.** Only a write to an existing gateway was taken to the shards.

**Fix.** So is any write that leaves a gateway paused.

**Test.** `MetadataChangeInShardsTest.shouldNotAcknowledgeANewGatewaysPauseWhileAShardGoesOnApartFromTheMap`.
