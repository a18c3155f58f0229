# A feed took back a sensor's own push from the second of its report

**Found by.** An independent check of the clients. A property test found a second form.

**How it showed.** A dock said "out of service" 0.8 s after its last report, and the next copy of the feed made it match. In the second form, a reopening went back behind such a push.

**Cause.** `Restatements` spared only what was surely later than the whole second.

**Fix.** It spares whatever may be later.

**Cost.** A reopening leaves the sensor unchecked if a value from later in the same second is known.

**Test.** `RestatementOrdersTest`. Its 1,000 shuffled stories are judged after the feed's next copy, and not between arrivals.
