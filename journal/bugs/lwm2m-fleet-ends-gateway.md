# The manual's 20,000 LwM2M devices filled the gateway's heap

**Found by.** An independent check of the LwM2M gateway.

**How it showed.** With `-Xmx400m`, the gateway exited in the fourth minute. A list with 30 sensors on each device did not even load.

**Cause.** The limit had been measured with a list alone. The library kept every request for 247 s, a large record for each registration, and every old DTLS connection. Each row had its own parsed URL and format.

**Fix.** A device has one connection and one kept answer, and rows share what they have in common. [The design's page](../lwm2m-from-the-bytes.md#memory-is-bounded-by-the-list) has the figures.

**Test.** `OddDevicesTest.aDeviceKeepsOneConnectionHoweverOftenItShakesHands`, and `lab/bugs/connectors/lwm2m_fleet_ends_gateway.py` for the real heap.

**Cost.** At most 4,000 handshakes are under way beside a full list. Two devices cannot share an identity.
