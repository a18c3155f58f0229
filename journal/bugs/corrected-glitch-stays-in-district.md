# A corrected glitch stayed in its district's forecast

**Found by** an independent check of the clients.

**How it showed.** A feed gave 0 for 150 of 200 stations, and corrected that in its next copy. The other 50 stayed rejected.

**Cause.** `Restatements.replace` corrected only the sensor's own track. The district kept the move that it had learnt.

**Fix.** A reading cannot be unlearnt, but each track still shows how far its sensor has gone. So when a correction takes a follower from a hypothesis, `Retraction` counts the followers again.
Below half of those that the hypothesis claims, it loses weight to an account without those turns. Once no district shows the move, those that only heard of it drop it too. Nothing new is stored.

| Option | Verdict |
|---|---|
| Drop the move at the first correction | Not built. One corrected station would erase a true storm. |
| Leave the neighbours unchecked | Not built. Stations that only push would stay so for a period, and the false move would stay. |
| One limit for all hypotheses that had turned | Built first. Bays kept up to 0.1 of the move by chance, and a true flood under the glitch was dropped with it. |
| Choose the turns to drop by their fit to all sensors | Built second. While most readings were still wrong it chose a slight last turn, and a few corrections changed a true move. |
| **Choose them by the size of the correction, and put the sensors' median step in their place** | Kept |

**What is left.** One slope can stand for both a true flood and a glitch on top of it. After the corrections, the chance of the glitch's level fell from about 0.73 to 0.17, where it should be near 0.
That of the flood's was 0.75, where it had been 0.84. Both leave the gauges unchecked. `RetractionTest.aTrueFloodOutlastsAGlitchOnTopOfIt` is an expected failure.

**Cost.** Each correction in a district that has moved reads the tracks of that district, which has a few hundred. Corrections in a calm district cost nothing more.

**Test.** `RetractionTest`, for docks, gauges and bays, and `lab/bugs/connectors/gbfs_corrected_glitch_stays_in_district.py`.

**Looked at again for 0.5.0.** [Confirming each turn](../confirmed-turns.md) does not help here, since over a hundred wrong readings did confirm the glitch. The true flood had been read at one moment, so even before the glitch a slope that went on had 0.42 of the weight.
The step that a retraction puts in a move's place inherits that move's confirmations. Without them the true flood fell to 0.45.
