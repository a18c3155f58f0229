# A held ChirpStack uplink undid a later one

**How it showed.** An independent check of the fixes to connectors found it (`adb4a9b2:lab/bugs/connectors/bridge_held_uplink_undoes_later.py`). It ended a later "out of service", put a flood in doubt, or replaced it across a new join. [The fix for slow radio gateways](bridge-slow-radio-gateway.md) had caused it.

**Cause.** Every late uplink claimed its `nsTime` as `as_of`, whatever its frame count. Counts from two joins were compared as one.

**Fix.** A count continues only under the same `devAddr`. One that does not continue can be later only if it has begun again, which takes 2 s a frame. Any higher one claims no later time.
Dropping every lower count would miss the first uplinks after a reset behind a slow clock. So a held uplink with a very low count still looks like one of those.

**Test.** `MessageReaderTest.anUplinkThatWasSurelyHeldBackClaimsNoLaterTime`.
