# Large pages were made without a charge

**Found by** reading the code, while looking for the mistake of [the padded cursors](padded-cursors.md) on other routes.

**How it showed.** `LargestInputsTest` asked for 100 of the operator's largest pages at once, and its server ran out of memory. No user had met it.

**Cause.** A reply was charged only once it had been made. A page of OGC features or of the operator's sensors takes megabytes before that, and hundreds could be under way.

**Fix.** `Request.hold` charges a handler's work to its caller. A page of features is charged by its rows, as its search ends. The operator's pages and look-ups are charged 1 kB a sensor beforehand.
That is a usual sensor's cost, and about a quarter of the largest's: a higher figure would refuse a backup's four pages on a small heap.

The same test showed a client being reset in place of a refusal. By the code, the dropped bytes of a refused body did not count as progress, and the operator was taken for an app on routes that apps may use. Both are corrected.

**Test.** `FeatureSearchTest.aPageIsRefusedIfItsAppHasNoRoomForIt` and `LargestInputsTest`.
