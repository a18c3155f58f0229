# A search waited for silent shards at each look

**How it showed.** A check from outside saw a count with `wait_ms=0` take 12 s on aa481e6, and did not trace it. In the simulation, a server that could not hear a shard's three
holders answered 8.2 to 8.5 s after `wait_ms`, in every mode. A second check from outside saw the same on real servers, and one search that took over 11 s.

**Cause.** Each request for a part had 4 s of its own, and a search asks again after a wait, for `top`'s other shards, and when in doubt of a move. A search that its relay took back began afresh.

**Fix.** Once a search is 4 s past its wait, counted from its arrival at the first server, a part whose holders all fail their pings is missing at once. Holders that are slow and answer pings keep their time.

**Test.** `SilentShardsTest`; each case fails without its part of the fix.

**Attempts to break it.** An independent check ran 1,500 searches on nine simulated servers, over ten seeds, while others were paused, isolated or cut off one way between and during their looks.
It drew every mode, waits up to 4 s, `confidence=1` and later pages. 918 answers were incomplete, and the latest came 4.5 s after its wait. No complete count or listing had a wrong total. Real servers were not tried.

**Cost.** None: those answers were incomplete anyway, unless a holder came back during a later look.
