# A forced recovery from a replica that missed a merge lost the donor's sensors

**Found by** the tests of merges, before 0.5.0, which left it open.

**How it showed.** One of a shard's three servers dies just after a merge has begun. The merge ends on the other two. Those are then lost for good, before the first is back or has been replaced, and the operator forces a recovery.
Of 40 sensors, 20 were named as missing.

**Cause.** The survivor's lower shard has none of the donor's rows. It had its own copy of the donor, but the metadata had deleted that group, so the server deleted the copy as soon as it started.

| Option | Verdict |
|---|---|
| The donor drops its range only once every member has the rows | The donor is sealed meanwhile. One dead server would stop its writes and reads until it is replaced, in every such merge, to save data only after two more losses. |
| Register the sensors again from the directory | A row there has a kind and a place, but no gateway, budget or attributes. |
| The server keeps the donor, and the recovery reads its rows as one more source | A replica with no majority cannot apply its log until it is forced, so the rows would be those of its last snapshot. |
| The server keeps the donor, and the recovery brings it back as a shard | Chosen. |

**Fix.** `MissedMerges` keeps a deleted donor's replica while this server's lower shard has not absorbed it. A recovery already gave the cells that a survivor lacks to a forgotten split's child, or else to an empty shard.
It now first looks for such a donor, and enters that again. The next round forces it like any stuck group. It is noted as forced at once, so its ledgers count as spent even if it should elect a leader.

We had thought that this needed a new stored field, which is why it was left. It needs none: the donor's deleted entry still has its range and its merge. So it also works before an upgrade is finalized.

A forced lower shard never absorbs that merge, so the recovery's end clears it from the deleted entry. Otherwise a server could keep a donor for good, and every later recovery of that shard would again take it for one that had lost sensors.

**Tests.** `RecoveryDuringMergesTest` now expects all 40 sensors and a complete answer, at whichever step the survivor stopped. Two new cases check the revived donor's ledgers and numbers, and that a server which catches up deletes its donor.

**Cost.** A server that returns after a merge keeps one replica a little longer. Such a recovery takes one more round, of about 5 s.

**Left.** If the merged shard was split again at the same cell, and that new half is lost with all its replicas, the old donor is not used. Its sensors are named as missing, like those of any shard that is lost whole.
