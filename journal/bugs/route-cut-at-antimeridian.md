# A route that was cut at the antimeridian was refused

**How it showed.** An independent check of inputs found it (`adb4a9b2:lab/bugs/inputs/route-cut-at-antimeridian.py`). RFC 7946 says to write it so.

**Cause.** Legs had to meet at equal numbers, and 180 is not -180.

**Fix.** Longitudes are compared modulo 360.

**Test.** `SearchBodyTest.legsMeetAtTheAntimeridian`.
