# A cache hit verified a match

**Found by** an independent check of the connectors: `adb4a9b2:lab/bugs/connectors/gateway_verifies_cache_hit.py`.

**How it showed.** `hit=?1`, `hit-front` and `TCP_REFRESH_FAIL_OLD` verified.

**Cause.** Any report that was not a known hit counted as a miss.

**Fix.** Any report that is not a known miss counts as a hit. An unknown spelling of a miss now costs the reading.

**Test.** `DeviceRadioTest.anHttpAnswerThatACacheOwnsUpToVerifiesNothing`.
