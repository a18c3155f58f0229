# Silence counted for a bay whose message the bridge had thrown away

**How it showed.** An independent check of devices saved the device list without a bay for some seconds, in which the bay said that it was taken. It stayed free at 0.99 until its next heartbeat.

**Cause.** A refused message left the coverage whole.

**Fix.** The coverage begins anew at a message that names no device, and when a row leaves the list or changes. We did not break it at each message of an unlisted device. Most brokers carry other devices too, so silence would then never count.

**Test.** `IntakeTest.aMessageThatNamesNoSensorBreaksTheCoverage`, and `lab/bugs/connectors/silence_counts_while_bridge_refuses.py` for the list.

**Cost.** After such a change, each of the bridge's sensors must push again before its silence counts.
