# A rise that had ended went on for ever

**Found by** an independent check of labels: `adb4a9b2:lab/bugs/labels/ended_rise_goes_on.py`.

**How it showed.** Two hours after a steady rise, 18 to 53 of 60 gauges were rejected for the level that each had pushed eight times in a row.

**Cause.** The district believed in a wave with the period of the pushes, which no reading could refute.

**Fix.** From cluster version 9 on, such a hypothesis must beat [a plainer one](../unseen-turns.md).

**Test.** `PushingFleetsTest.aRiseThatHasEndedIsNotCarriedOn`. Of 300 random fleets, 192 rejected over 5% of their gauges before. None rejects any now.
