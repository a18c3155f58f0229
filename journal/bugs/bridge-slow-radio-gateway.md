# A ChirpStack uplink through a radio gateway with a slow clock is dropped in silence, so a flood is missed

An independent check found it on real processes, and `lab/bugs/connectors/bridge_slow_radio_gateway.py` shows it. The cause comes from reading the code.

**Promise:** P111, P22. docs/sensors/mqtt.md does state that the earlier time counts, but not this effect.

**Steps:** A weir sends 0.3 m. It then sends 2.5 m, with a `time` 30 minutes slow and a true nsTime. --control has true times.

**Got:** the weir stays rejected at 0.0004 for 1.5 m or more, with no warning.

**Cause:** MessageFormat.timeOf takes the earliest time, so the cluster counts the uplink as late, and goes on trusting the older value.

**Fix.** Using `nsTime` was rejected: an uplink that a radio gateway has held back looks the same, and would pass for fresh. The uplink is dated no earlier than its device's one before, which is a true bound unless its frame count has gone back.
It also carries `nsTime` [as its `as_of`](../restated-readings.md), so where the bridge lacks the uplink before, the sensor turns unchecked. The log names the clock. A clock that stays slow still makes readings too old.

**Test.** `MessageReaderTest.anUplinkThroughASlowClockIsNoOlderThanTheFrameBeforeIt`.
