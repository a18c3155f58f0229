# Filling docks were forecast far past their readings

**How it showed.** Neighbouring docks that rose past their record matched `gte=20` at 0.99, beside a reading of 12 that was 0 s old.

**Cause.** `LevelFollower` took a count at its record for a full one, and added the movement that had gone on unseen. No forecast is cut off at the record.

**Fix.** The top is the registered capacity, or else the kind's, where forecasts are cut off. That changes what replicas learn, so a `Close` now has `rules`, and
one without is learnt as before. And `ServiceOdds` holds every forecast to the sensor's own reading: at most 0.49 against it for 5 s, and 0.89 until 20 s.

The first try held 0.49 for 30 s. Rising rivers do cross an edge in that time, and a small storm's calibration went from 0.017 to 0.043. With the two
steps three seeds gave 0.009 to 0.014, where the last release had 0.007 to 0.012.

**Test.** `FillingDocksTest` and `FillingTest` fail without the fix; the second also holds old entries to a checksum made by the last release. `ServiceOddsTest` has the limits.

**Attack.** An independent check judged about 150,000 sure labels on 12 seeds, with devices that answered at random, moves, splits and restarts. It found nothing.

**Cost.** A search reads each sensor's row once more. In those river storms contacts changed by -11% to +11%.
