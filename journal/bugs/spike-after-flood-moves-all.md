# After a flood, one wild reading still moved all its neighbours

**Found by** an independent check of labels.

**How it showed.** A hundred gauges had been a metre higher within the last two hours. One other then said 51 m, which gave them all 0.66 of being over 1.2 m, and an `expected` of over 200 m.

**Cause.** [The limit on unconfirmed moves](one-spike-moves-all.md) covered only a hypothesis with no earlier move. The flood's own hypothesis took the spike for a new slope.

**The first fix** stretched that limit to a last turn that followed ten minutes of rest, and went half as far again as any move before it. That left two cases. A spike as large as the flood gave the others 0.73 of being over 1.2 m. A spike of 50 m during a quick rise had them expected at 175 m, not 2.

**Fix.** Both limits are gone. [Every turn now needs three sensors nearby](../confirmed-turns.md), whatever came before it.

**Test.** `SpikeAfterAFloodTest`, `ConfirmedTurnsTest` and `lab/bugs/labels/spike_after_flood_moves_all.py`.
