# JavaScript searches that waited for a reading stayed on a paused server

**How it showed.** An independent check, on three real servers, paused one while searches waited for slow devices. 153 of 1,200 failed with "no server answered in time". The Java client failed none.

**Cause.** [The free move](js-client-stays-on-paused-server.md) needed a server that had answered nothing since the search began. This one had answered others before it paused.

**Fix.** It is enough that the server has answered nothing for `patienceMs`.

**What failed first.** The first attempt passed.

**Test.** "leaves it too if it answered another search" in `client.test.js` fails without the fix. In one run each of the check's script, at 100 and 200 searches a second, none of 3,600 failed.

**Checked.** An independent check ran the script on three real servers, pausing one, with waits of 1, 3 and 4 s at 100 or 200 searches a second. All 4,800 answers were complete, and the slowest took 4.6 s.

**Cost.** As for the earlier fix.
