# The map gave false reasons

**How it showed.** A lapsed verification was "no fresh reading in time". Six likely bays that could not be read were "0 matches". A paused sensor had "been read too often".

**Cause.** The API has one reason for a lapse and a late reading, and one for a pause and a spent budget or ration. The page worded each as one of its causes.

**Fix.** The page tells a lapse by the row's own reading, and counts the rows that were not verified. `budget` is worded as all that it can mean. A reason of its own for a pause would be more exact, but the released Java client refuses a packed answer with a reason that it does not know.

**What failed first.** The first attempt passed.

**Test.** `page.test.js`, "gives true reasons for what is not verified", in Chromium.

**Attempts to break it.** An independent check read the reasons in Chromium with the gateways stopped, with two servers paused, and as verifications lapsed. Each was true.

**Cost.** None.
