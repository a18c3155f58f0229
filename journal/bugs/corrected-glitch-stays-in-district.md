# A corrected glitch stays in its district's forecast

**Found by.** An independent check of the clients.

**How it showed.** A feed gave 0 for 150 of 200 stations, and corrected that in its next copy. The other 50 stayed rejected.

**Cause.** `Restatements.replace` corrects only the sensor's own track. The district keeps the shift that it learnt.

**Fix.** None yet. There was no time for an attempt.

**Cost.** None.

**Test.** `lab/bugs/connectors/gbfs_corrected_glitch_stays_in_district.py`, which is expected to fail.
