# An unset clock with no offset lost an uplink

**Found by** an independent check of the fixes to the connectors: `adb4a9b2:lab/bugs/connectors/bridge_refuses_unset_clock_without_offset.py`. No release had it.

**How it showed.** LoRaWAN uplinks whose payload had the time `1970-01-01 00:00:05`, or an empty one, were refused, though they had the network's time.

**Cause.** A clock counted as unset only if its time could be parsed, which takes an offset.

**Fix.** An empty text and a date before 2000 need no offset. A recent time with none is still refused, since it may mark a stored value.

**Test.** `MessageReaderTest.onlyAnUnsetClockGivesWayToTheNetworksTime`.
