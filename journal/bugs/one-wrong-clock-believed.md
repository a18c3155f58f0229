# A server briefly took one other server's wrong time (open)

**How it showed.** Burn seed 25004107, on 3854176d. One server started with its clock 9 h 28 min ahead, just as another's disk was damaged. Six seconds later one row was a predicted match with an `age_s` of 34,109,
which is that offset. The check of labels failed once. The logs show a server that went by "the others'" time for a moment and then went back, after which four shards dropped their dates.

**Likely cause, not traced.** Where no time has a majority among those who answer, `Agreement.choose` takes the latest. A search that is labelled before that step and aged after it would give this row.

**Effect.** The age was too old, and not too young. The sensors of those shards were unchecked until they were read again. There is no test but the seed.
