# A path from the top of a LoRaWAN message works only if it leads into the payload

An independent check found it on real processes, and `adb4a9b2:lab/bugs/inputs/mqtt-path-from-top.py` shows it. The cause comes from reading the code.

**Page:** docs/sensors/mqtt.md: "With the LoRaWAN formats, you may also write a path from the top of the message".

**Steps:** The bridge has --format chirpstack --value-path /object/level --time-path /rxInfo/0/gwTime. An uplink has an RFC 3339 time just there.

**Expected:** The gauge has a reading.

**Got:** Every message is dropped: "has no Unix time, or RFC 3339 time with an offset, at /rxInfo/0/gwTime".

**Cause:** MessageFormat.withinPayload only strips the payload's prefix, and any other path is then looked up inside the payload.

**Fix.** A nested path that the payload lacks is looked up in the wrapper. A path of one step is not, or `/data` would read the raw frame whenever a payload lacked that member.

**Test.** `MessageReaderTest.aPathFromTheTopMayLeadOutsideThePayload`.
