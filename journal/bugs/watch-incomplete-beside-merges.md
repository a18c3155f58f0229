# A watch said that it was incomplete while shards merged

**How it showed.** Seed 12710005 of the burn, on d0f75fb2, had one status with `complete: false` and no fault under way. Two merges had begun in the second before it. It was the only failure among 25 seeds.

**Cause.** Not traced. [Watches now account for every row of a trail](watch-misses-last-words.md), and say `skipped` where they cannot, so that change is the first suspect.

**What is left.** It errs on the safe side. It has no test but that seed, whose story differs on other commits.
