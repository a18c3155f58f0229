# After a shared flood, a new one in one town was sure in the other

**Found by** an independent check of 0.4.0.

**How it showed.** Two towns 60 km apart had been flooded together, and the water had gone an hour ago. Then one flooded again. The other's 30 gauges had said 1 m two minutes earlier, and matched 1.2 m at 0.994.

**Cause.** [The box around a move's followers](flood-spreads-to-next-town.md) belonged to a whole hypothesis. The first flood had stretched it over both towns, and every later turn inherited it.
The same fault made the end of a flood in one town sure in the other, and flooded a dry town between two wet ones.

**Fix and cost.** [Each turn must be confirmed by three sensors nearby](../confirmed-turns.md). The second town now gets 0.30, and is expected within 0.1 m of its own readings.

**Test.** `ConfirmedTurnsTest`.
