# After a storm had come and gone, the next one moved sensors by any amount

**Found by** an independent check of [the rule for confirmed turns](../confirmed-turns.md). 0.4.0 has it too.

**How it showed.** After an earlier storm, ten air monitors went from about 25 to 65. A neighbour that had last read 27 was then sure to be over 105, and was expected at 7,266. Other neighbours were rejected for the storm's true level.

**A wrong guess.** We took it for a slope that was carried on past the readings. The hypothesis was a plain step.

**Cause.** A sensor's gain is how far it went since its anchor, over how far the district did. After a storm and its end, the district's distance is an error near zero. So the gain came out anywhere between its limits of 0 and 4.

**Fix.** Moves that end within a tenth of their path from where they began count as none. Forecasts do so at once, and learning from cluster version 10.
In the check's 240 true storms over gauges, monitors and docks, 8 had left a sensor rejected, and now none does. Those in which all sensors were sure went from 178 to 192.

**Test.** `ConfirmedTurnsTest.aConfirmedStormAfterAnEarlierOneMovesTheRestAsFarAsItsSensorsWent`.
