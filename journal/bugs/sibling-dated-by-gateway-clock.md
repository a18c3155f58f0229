# Siblings were dated by the gateway's clock

**Found by** an independent check of the connectors: `lab/bugs/connectors/sibling_dated_by_gateway_clock.py`.

**How it showed.** With that clock ten minutes ahead, a value of 610 s ago had an `age_s` of 13.

**Cause.** The sensor that is asked is dated by a server, and the others were not.

**Fix.** Before each batch the gateway reads a server's `Date`, and takes its own lead off. That costs a round trip, and is good to a second and that trip.

**Test.** `PushQueueTest.aClockThatIsAheadOfTheClustersMakesNoReadingFresher`.
