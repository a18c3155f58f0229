# A Java `Sensor` with no device stayed on its old one

**How it showed.** An independent check of the clients found it (`adb4a9b2:lab/bugs/clients/java_sensor_keeps_device.py`). The write was acknowledged as `unchanged`.

**Cause.** Replies leave out an empty `device`, and requests were written by the same mapper. To a server, a member that is left out keeps its value.

**Fix.** `Operator` writes with `Json.WRITES`, which states every member. Replies are as before.

**Test.** `JavaWritesTest` replaces a sensor that has every optional field with one that has none, by each kind of write.
