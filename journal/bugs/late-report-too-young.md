# A late report was dated too young

**How it showed.** A report that a paused gateway heard 12 s late was dated 1.8 s after it was made. A stock device's repeat could be dated 45 s too young.

**Cause.** A report counted as 10 s old when it was heard, wherever it had waited. The same held for one that waited in a paused server's socket.

**Fix.** A crossing has a `doubt_ms`, which its reading's date goes back by: the length of a stall that the relay has just had, and for CoAP the 45 s of MAX_TRANSMIT_SPAN (RFC 7252, 4.2). A leader finds its own delay from the
gateway's clock in each report. The lab's stock device now repeats without waiting for its gap, and without saying its age.

The doubt is not added to the age, since the age also says when the sensor may next report. An earlier guess at that would trust its silence too soon.

**Test.** `RelayArmsTest` for the gateway, `GatewayFaultsTest` for a paused server or gateway, and `DeviceTest` for the lab. Each class fails without its fix.

**Checked.** An independent check read the fix and found nothing, and ran no test.

**Cost.** A report through the reference gateway counts as 55 s old. A stall of under 3 s is not noticed, and must fit in the 10 s.
