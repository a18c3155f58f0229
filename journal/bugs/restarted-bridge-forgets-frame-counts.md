# A restarted bridge forgets its devices' frame counts

**How it showed.** An independent check of [the fix for overtaken frames](overtaken-uplink-undoes-flood.md) restarted the bridge between frames 5001 and 5000, with a radio gateway that has no clock. The older value replaced the flood. A lost frame before a report of the battery left no doubt either, though that sensor's silence does not count after a restart.

**Cause.** The bridge has no state on disk, and takes a device's first frame for its newest.

**What is left.** No fix has been tried yet. Doubting every first frame would blind a whole fleet for a period after each restart. The count could travel with the push and be kept in the sensor's row, which needs a new field.

**Test.** `UplinksTest.anOvertakenFrameReplacesNothingAfterARestart` is expected to fail.
