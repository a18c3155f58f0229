# A held-up uplink ended a later fault

**How it showed.** An independent check of the connectors found it, with `adb4a9b2:lab/bugs/connectors/bridge_held_uplink_ends_fault.py`. A broken gauge matched at 0.99. No release had this.

**Cause.** The bridge gives a late uplink an `as_of` to put a later value in doubt. The shard took any earlier value with an `as_of` for a feed's reopening.

**Fix.** A reopening must say so, with `"out_of_service": false`. Any other earlier value only makes the sensor unchecked. The set-ups of `RestatedReadingsTest` and `reopening_takes_back_plain_push.py` now give that member.

**Cost.** None known.

**Test.** `RestatedReadingsTest.anEarlierValueThatDoesNotReopenOnlyPutsAClosureInDoubt`.
