# Scooters counted as bikes

**How it showed.** An independent check of inputs followed a feed of version 2.3. A station with six scooters and no bike matched "at least 5 bikes" at 0.9996.

**Cause.** Since version 2.1 the total is of every type, and the gateway took it for the bikes.

**Fix.** Types that are no bicycles are taken off. Where the types do not show how many are bikes, the station is unchecked. One guess is left: a feed whose stations have a single type that it has never described is read like one from before there were types. Without it, a failing `vehicle_types` would blind a whole plain bike system.

**Test.** `CounterTest.onlyBicyclesAreBikes`.

**Cost.** `vehicle_types` is now fetched for bikes too, and each station's list of types is kept while a copy is read.

**An independent check of the fix** showed two ways round it. A feed that lists `vehicle_types`, but whose stations name no type, was never asked for that file. It is now.
The other is the guess above, in a feed with only scooters. It is open, and `CounterTest.theOnlyTypeOfAFeedIsNotTakenForABikeWhileItsFileFails` is expected to fail. Leaving such a feed unchecked is simple. But [the script for a slow file](gbfs-slow-types.md) asks for the bikes of just such a feed, and nothing in it tells the two apart.
