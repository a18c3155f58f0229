# After a flood, one wild reading still moved all its neighbours

**Found by** an independent check of labels.

**How it showed.** A hundred gauges had been a metre higher within the last two hours. One other then said 51 m, which gave them all 0.66 of being over 1.2 m, and an `expected` of over 200 m.

**Cause.** [The limit on unconfirmed moves](one-spike-moves-all.md) covered only a hypothesis with no earlier move. The flood's own hypothesis took the spike for a new slope.

**Fix.** The limit also covers a last turn that follows ten minutes of rest, and goes half as far again as any move before it. The weight goes to that hypothesis without the turn, so a flood that still stands is kept. The gauges now get 0.25, and are expected at their own level.

**What is left.** A spike during a move, or one no larger than the flood, is not limited. It looks like the turns that storms do make, and limiting those would change the forecasts of every storm.

**Cost.** A true second flood of that size has at most 0.3 until its second reading.

**Test.** `SpikeAfterAFloodTest`, and `lab/bugs/labels/spike_after_flood_moves_all.py`.
Two cases of the first are expected failures. In `aSpikeAsLargeAsTheFloodSwaysNobody` the others get 0.73 of being over 1.2 m. In `norDoesOneDuringAQuickRise` the river has risen a metre in 20 minutes, and a spike of 50 m has them expected at 175 m, not 2.
During a rise of 70 minutes, a spike of 50 m did no harm, but one of 5 m gave 10 m. During one of 200 minutes, none from 0.5 to 400 m did harm.
