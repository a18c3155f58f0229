# The JavaScript client waited on a paused server

**How it showed.** An independent check, on real servers, paused one of three. At 200 searches a second, up to 120 of 3,600 failed with "no server answered in time". The Java client failed none.

**Cause.** Only leaving a broken connection was free. Every search that had gone to the silent server paid for its own move, and those that found the budget spent waited until their deadline.

**Fix.** A search's one free move may also go from a silent server to the one that the client has since come to prefer, if the first has answered nothing since the search began. So it is free only once another server has given a complete answer, and a cluster that is slow all over gets no more requests than before.

**What failed first.** The first attempt passed.

**Test.** "leaves a silent server for the one in use" in `client.test.js` fails without the fix. In one run each of the check's script on three real servers, at 30, 200 and 500 searches a second, none of 13,140 failed.

**Checked.** An independent check ran the report's script on three real servers with 1bc00374, and none of 3,600 searches failed. Searches that were [already waiting for a reading](js-waiting-searches-stay-on-paused.md) at the pause still failed: 153 and 151 of 1,200, with `confidence=1` and devices that take 3 s. The Java client failed none of those, and nor did this one with no pause.

**Cost.** The searches that a paused server held come to the next one together.
