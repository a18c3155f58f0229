# A fault that may have been the last word was passed over

**Found by.** An independent check of the devices, with random pushes.

**How it showed.** Each of these left a dock sure by its 12:

- 12 at second 3.2, and then a fault code dated second 3.
- 12 between seconds 1.1 and 4.1, a fault code at 4.05, and 12 between 3.6 and 6.2.
- 0 dated second 3, and then 12 at second 3.2. The other order gave a doubt.

**Cause.** Each sort of push had its own comparison with the time of the last one. A fault's whole second counted as a point, a fault inside a span was forgotten, and a finer time always followed a whole second.

**Fix.** From cluster version 11 a sensor is sure only if all the pushes that may be its last agree. [The design](../sure-by-the-set.md) has the options.

**Cost.** The third case is now a doubt in either order, until a push from the next second.

**Test.** `SureByTheSetTest`.
