# A shared device kept back too little for an unseen arm

**Found by** reading the code of [unseen arms](../unseen-arms.md).

**How it showed.** One sensor of a device was armed in a history that was then lost. With 29 of its shares read over HTTP, the simulated device had 34 contacts in an hour after a restore.
After a forced recovery, one with most of its shares in an intact shard had 29 reads, which leaves no room for the arm's five tries.

**Cause.** The five contacts are spread over all 30 shares, but only CoAP sensors whose own history was lost kept back their sixth.

**Fix.** After a forced recovery, or the restore of another cluster's backup, every sensor with a device keeps back a sixth of its share, rounded up.

**Still open.** A share of 1 can keep nothing back. Five such shares fit, since the others round up. With six or more, the reads alone can come to 26.
No longer interval helps: the ledgers are in different shards, and each must allow a read at some time, so all may fall in one hour. Only cutting some sensors to no reads for good would make room, and we chose not to.

**Cost.** Shared devices that are read over HTTP, or whose shards were not forced, now also get at most 25 reads an hour after such a loss.

**Tests.** `UnseenArmOfADeviceTest`, whose `everyShareIsOne` is expected to fail, and `StaleShardTest.shouldLeaveRoomForAnUnseenArmInTheSharesOfIntactShardsToo`.

**Since 0.5.0** no sensor is armed, so this can only concern an arm that an earlier release left. See [retiring arms](../retiring-arms.md). The tests and scripts that armed a sensor are in d74469ca.
