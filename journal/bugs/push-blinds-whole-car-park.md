# One bay's push left its whole car park unchecked

**How it showed.** An independent check of the clients' record found it on real servers, with `lab/bugs/record/push_blinds_whole_car_park.py`.
While a server was slow, 49 quiet bays at the same coordinates as a busy one were unchecked, with no reading.

**Cause.** A reading that was logged and not yet applied was known only by its place.

**Fix.** It also has a key for a hash of its id, and a sensor is doubted only if both match. The keys never leave the server, so no format changes.

**Test.** `TouchedPlacesTest.aPushPutsNoOtherSensorAtItsPlaceInDoubt`.

**Checked.** The script still failed once after the fix, in 2 of 1,942 answers. The one that it printed had `age_s` 0, so the quiet bays' own pushes were most likely still being saved, which the guarantees allow.
With a pause of 2 s after that set-up, 0.3.0 failed in 1 of 2,173 answers, at `age_s` 8, and the fix in none of 3,857. The fault is too rare for that to prove much, so the unit test is the better evidence.
