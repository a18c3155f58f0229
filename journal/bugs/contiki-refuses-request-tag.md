# A Contiki-NG device refused every read

**How it showed.** An independent check of [the fix for hidden caches](hidden-cache-verifies.md) read a declared dock that behaves as Contiki-NG does up to 5.1. 0.5.0 verified it, and the new gateway got no reading. So the fix had caused it.

**Cause.** That stack answers any option above 60 with a 4.00 that has no token, and each read had a Request-Tag, which is option 292.

**Fix.** After an error with no token that acknowledges an open request, that address is asked without the tag. A proxy always returns the token, so an error that it passes on cannot turn the tag off.

**Test.** `CoapLinkTest.aDeviceThatCannotParseTheTagIsAskedWithoutIt`.

**Cost.** One lost read for each such device after each start of the gateway.
