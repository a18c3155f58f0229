# A flood across the 180th meridian reached every town at its latitude

**Found** by reading the code. No release had this.

**How it showed.** A town on the meridian flooded. The unread gauges of a town 100 km to its west got the full chance of that flood, where on any other meridian they are left in doubt.

**Cause.** The box around a move's followers went from -179.97 to 179.97, the long way round.

**Fix.** Each longitude is taken by the short way from the box, which may then reach past 180. Other boxes get the same numbers as before.

**What is left.** `District.eastOf` still takes the sensors beyond the meridian to be far off on the other side. That only blurs which part of a district follows a move, and released logs are learnt by it.

**Cost.** None known.

**Test.** `FarCitiesTest.onAnyMeridian` failed at 180 without the fix.
