# One bay's push left its whole car park unchecked

**How it showed.** An independent check of the clients' record found it on real servers, with `lab/bugs/record/push_blinds_whole_car_park.py`.
While a server was slow, 49 quiet bays at the same coordinates as a busy one were unchecked, with no reading.

**Cause.** A reading that was logged and not yet applied was known only by its place.

**Fix.** It also has a key for a hash of its id, and a sensor is doubted only if both match. The keys never leave the server, so no format changes.

**Test.** `TouchedPlacesTest.aPushPutsNoOtherSensorAtItsPlaceInDoubt`.
