# During a restore, a count stated a chance of 0, and a tile lacked sensors afterwards

**Fixed.** A count and a group had `probability: 0` beside `complete: false`, with a warning about an attribute that the missing sensors had. For some seconds after a restore, a tile had 900 of 2,000 sensors.

**Found by** an independent check of the searches.

**Cause.** `Coordinator.search` marked an answer as incomplete on its way out. By then the chances, the warnings and the caches had all taken it for whole. Listings and watches each had a check of their own.

**Fix.** `QueryExecution` works out once which parts a restore or a recovery has closed. `ScopeSnapshot.complete` includes that, and `finish` adds the areas before it warns. The three other checks are gone.
Shared counts and tiles have the closed parts in their key. The key also changes once a server has seen a restore, since a whole count from just before a short restore would otherwise be given just after it.
We first used the metadata's `restored_at_ms` for that, and the test showed that not every restore sets it.

**Tests.** `BruteForceTest` turns restores on and off. `JudgedInputsTest` and `TileGridsTest` have the caches.

**Cost.** While a wide tile's source area has a closed part, its tiles are counted one by one.
