# A flood that was pushed in batches was forgotten

**Found by** an independent check of the forecast fixes: `lab/bugs/labels/batched_pushes_erase_flood.py`. It came with [the plainer hypothesis](../unseen-turns.md), and was in no release.

**How it showed.** A third of 160 gauges had pushed a sudden rise, in requests of 100 s each. In one fleet of four, most of the others were rejected.

**Cause.** Out of order, a step's first readings often pass for a steep slope. That let in the plainer rival, which spread the rise over the whole period. It fitted each new reading, and nothing remembered the calm ones that refute it. By that account, a gauge that had pushed lately had hardly risen since.

**Fix.** A steady pace is offered only if the district was already moving at the sensor's last reading.

We first blamed late readings, but barring their rivals only took 7 bad fleets of 60 to 5. The table counts fleets, of 100, with over 5% of gauges rejected for their true level.

| The rival | A step in batches | In the period after a steady rise | Three or more periods after |
|---|---|---|---|
| None (0.3.0) | 0 | 77 | 69 |
| Rest or any pace | 12 | 15 | 0 |
| Rest only | 0 | 70 | 0 |
| Rest, or a pace if already moving (chosen) | 0 | 17 | 0 |

**Test.** `PushingFleetsTest.pushesInBatchesEraseNoFlood`.
