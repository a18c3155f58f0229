# A flood 44 km away gave sure labels against gauges' own readings

**Found by** an independent check of labels, on real processes.

**How it showed.** Two towns rose together, and only the far one went on. Up to 40 of the near town's 60 gauges, which had read 2.03 m since the rise, were predicted matches for 2.3 m. With the far town at rest too, 2 gauges still were.

**Causes.** The far town's readings kept the shared slope going. Apart from that, readings that each span a whole rise fit a slower and longer slope as well as the true one. In both cases a near gauge that had made the rise long ago passed for a witness that it was still going on.

**Fix.** A sensor that has moved is sure to have gone further only once three sensors nearby have changed *since its last reading* (`SeenChanges`, from cluster version 11). That also covers a far town that falls again. [The design](../heeding-own-readings.md) has the options, and what remains.

**Test.** `OwnReadingTest.noFarPlaceOverrulesIt`.

**Cost.** More gauges that only push are `unchecked` during a true rise.
