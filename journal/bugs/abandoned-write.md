# A write whose client had hung up undid a later one

**Showed.** A client hung up on a `DELETE`, put the sensor again and got a 200, and the sensor vanished: 15 of 200 on one idle server. The same for a `PUT` and then a `DELETE` of an absent id.

**Cause.** A write was conditional on the row's epoch, and one that found nothing to change committed nothing. So the abandoned intent's condition still held.
The map did the same for unchanged gateways, and for absent gateways, kinds and keys.

**Fix.** Every write leaves a stamp on its thing, and is conditional on the stamp that it read: see [write-order.md](../write-order.md). That covers sensors, bulk rows, restored rows,
models, kinds and their models, gateways, keys, settings, the token, and a server's draining. A model upload also names its sensor's version,
since a test found that a late one could land on a sensor that had been removed and registered again. Old log entries have no stamp and apply as before.

**Tests.** `AbandonedWriteTest` and `LateWriteTest` failed before the fix. `RandomWritesTest` leaves writes of every sort on servers that pause or are cut off.
`abandoned-write.py` now loses none of 400.

**Checked.** An independent check ran `RandomWritesTest` on 100 more seeds, with splits and losses of power added between the writes, and the script that first showed the bug. Every last state held, and the script lost 0 of 400 writes.

**Cost.** A write that changes nothing now commits one entry, and so does each model upload. Each id takes 8 bytes more, and removing an unknown id leaves a row of about 50 bytes.
The map keeps an entry for each thing ever written. A folder that has taken a write cannot go back to an earlier release. Speed was not measured.
