# A reply that could not be understood left the old value sure

**Found by.** An independent check of the connectors, for a shared device. The sensor that was asked for had the same fault.

**How it showed.** A device said `"pm25": null` twice, and its air monitor stayed a predicted match at 0.9996. A dock that answered its own read with `nan` stayed one at 0.9992.

**Cause.** An unusable reply was only a miss for the sensor that was asked for, and nothing at all for the others.

**Fix.** The gateway reports it as a stored NaN, which servers since 0.5.0 take as an impossible value, and pushes `unknown` for the other sensors. A reply that lacks the member, an error code and silence still say nothing.
The first fix made the monitor *out of service*, which only the script on real processes showed: `ClusterDates` rebuilt each push from four of its fields.

**Test.** `SharedReplyTest.whatCannotBeUnderstoodPutsTheOldValueInDoubt`, `OddDevicesTest.aReplyThatIsNotUnderstoodPutsEverySensorInItInDoubt` and `ClusterDatesTest`.

**Cost.** One garbled reply leaves a sensor unchecked until a later value. Its contact is listed as a `stale-reading` with no value, where it was a `no-reply`.
