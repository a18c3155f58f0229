# Listings and look-ups hid that sensors were missing

**Found by** an independent check of the operator's tools, with `adb4a9b2:lab/bugs/recovery/listing_hides_missing_sensors.py`.

**How it showed.** After a shard was lost, every page of `GET /v1/sensors` was a plain 200. A lost sensor got a 404, while `status` named it as missing.

**Cause.** Only the commands looked at the loss.

**Fix.** Pages carry `complete`, and commands that list refuse a page that is not. A request for one sensor that may be missing gets a 409. See [the design](../missing-sensors.md).

**Test.** `PartialBackupTest.aListingAndALookUpSayThatTheyAreIncomplete` and `MissingSensorsTest.requestsForAMissingSensorSaySoUntilItIsGivenUp`.
