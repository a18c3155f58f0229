# In an overload of wide searches, all that were let in ended half a minute late

An independent check of the limits found it on real processes (`wide_searches_all_end_late.py`).

**How it showed.** One server had 300,000 air monitors, and an app asked for 40 city tiles a second, each with its own threshold and time. About 36 got a 200, most after 30 s, and none within the 5 s that clients wait.

**Cause.** `FairQueue` bounded the wait of a step, and never shed a job that had begun. All such jobs shared the loop and ended together. Tiles and shared counts also went on when their callers had left.

**Fix.** Jobs that prove long are served oldest first, and only while they can end in time. [The design](../long-searches.md) has the options and what failed.
`SingleFlightCache` counts who waits for a piece of work, and calls it off when the last has left. Tiles now tell the index that their client has gone, and so does a search during a restore.

**Tests.** `WideJobsTest`, whose seeded case draws jobs, bursts and callers that leave, `WideSearchStepsTest.noFormGoesOnForACallerThatHasLeft` and `SingleFlightCacheTest.workIsCalledOffOnlyWhenTheLastOfItsCallersHasLeft`.

**Cost.** A burst of wide searches with more than 3.5 s of work for a loop now loses its end to 429s, where it used to be answered late. On cores so starved that one search takes over 8 s, an overload gets no answers at all.
