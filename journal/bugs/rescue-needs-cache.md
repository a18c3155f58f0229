# One wrong bit in a cache made a rescue save nothing

**Found by** an independent check of the operator's tools, on real servers.

**How it showed.** The last folder of three had one flipped bit in `map.cache`. The rescue said that no replica of the metadata was left, although the replica and all 200 sensors were whole.

**Cause.** A copy that is a minority cannot apply its log until it is forced, and a recovery needs metadata to know what to force.

**Fix.** If no copy has metadata after 10 s, the rescue forces the metadata's group alone, with no command, and waits until it has applied its log. It then stops that group for good, so that the usual recovery finds it stuck and takes all its steps.
Leaving it running would have been less code, but the recovery would then not know that the metadata was forced, and would not call off merges or leap its numbers. A reader of the log outside a server would repeat the code that opens every release's folders.

**Test.** `RescueTest.shouldNeedNoCacheOfTheMetadata`. Its case of five servers passed before, since those copies had a snapshot.

**Cost.** None for folders with an intact cache.
