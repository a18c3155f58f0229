# Two ids with one hash code shared their unapplied values

**Found by.** An independent reading of the last fixes of 0.5.0.

**How it showed.** Only in a test. While a replica had logged a push for `bay-Aa` and not yet applied it, a search there also held that value against `bay-BB` at the same place.

**Cause.** `TouchedPlaces` knew a sensor by its place and by 31 bits of `String.hashCode`, which is equal for many ids that differ in two letters.

**Fix.** The key has 53 bits of a well-mixed hash, in bits that were unused. With 300,000 sensors at one point, the chance that any two share one is five in a million. Keys are neither stored nor sent.

**Cost.** The hash is computed for each key, where a string keeps its own.

**Test.** `TouchedPlacesTest.norOneWhoseIdHasTheSameHashCode`.
