# A sensor with a stored sample counted as silent

**How it showed.** A gauge that measures every ten minutes, and answers every read, was `no-reply` for 4,020 s of 7,200.

**Cause.** A second read of one sample counted as a miss.

**Fix.** Such an answer clears the misses and teaches nothing, in entries that have `rules`. The planner then waits 30 s, and twice as long after each repeat, up to 15 minutes.

**Test.** `StoredSampleTest` fails without the fix.

**Attack.** An independent check judged about 150,000 sure labels on 12 seeds, with devices that answered at random, moves, splits and restarts. It found nothing.

**Cost.** None.
