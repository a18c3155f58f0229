# A correction from a clock that was far ahead was acknowledged and dropped

**How it showed.** An independent check of the connectors found it, with `adb4a9b2:lab/bugs/connectors/as_of_far_ahead_loses_correction.py`. No release had this.

**Cause.** An `as_of` was silently cut to 5 s after its arrival, so its order was lost.

**Fix.** It is refused, as such a `taken_at` is. Our bridge and feeds then send the line without it.

**Cost.** Under such a clock they cannot correct, and log the refusal.

**Test.** `RestatedReadingsTest.anAsOfThatIsFarAheadSavesNothing`.
