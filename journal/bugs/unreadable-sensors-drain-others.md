# Sensors that nobody could read drained the others

**How it showed.** A few paused sensors, or a dead gateway, made the planner read all the others three or four times as often. When they came back, `quality` reported -11% missed.

**Cause.** Only sensors with two misses were left out of the books, and one that is never probed has none. Its errors grew against an aim that no read could meet.

**Fix.** `Errors.isBooked` also leaves out sensors that are paused, out of service or cut off. A warning's allowance is never below 0.

**Test.** `UnreadableSensorsTest` and `LongGatewayOutageTest` fail without the fix.

**Cost.** `harbinger quality` says nothing of those sensors.
