# A slow name made the gateway send late, and all at once

**How it showed.** An independent check, with a real server and the reference gateway at 20 reads a second, had the name server drop queries for 3 s. The devices then got 72 requests in one second, and 50 came up to 4.1 s after their sensor's pause had been acknowledged.

**Cause.** A probe's deadline and airtime were checked before its host name was looked up, and not again.

**Fix.** The name is looked up before the probe joins the queue, and the request goes to the address that was found. So one that waited is `EXPIRED` or `BUSY`, or takes its turn. Look-ups have threads of their own, one for each name at most.

Refusing a probe whose look-up was slow would be simpler, but would fail the first read of many a name. Using an old address meanwhile could read another device.

**What failed first.** The first attempt passed.

**Test.** `RelayTest.probesThatWaitedForTheRadioAreHeldToTheirDeadlinesAndItsRate` fails if the relay does not wait, and `DeviceRadioTest.aNameIsLookedUpBeforeTheTransmissionAndNotInIt` if the radio does not look up.
One run of the check's script gave at most 20 requests in a second. Nine still came up to 0.5 s after a pause: the gateway does not hear of a pause, and sends a probe until its deadline.

**Checked.** An independent check reran the script with one name for all devices, and with a name for each: at most 20 requests came in a second, the limit. In the first run nine came up to 0.6 s after a pause. Two HTTP and four CoAP devices with a host name were verified, and the CoAP requests had the same host, path and query as from aa481e6.

**Cost.** A hop to another thread for each probe of a named device. If a look-up always outlasts the deadline, a device is read only by the probes that follow while the JVM remembers its address, which is 30 s.
