# Two small values that differed passed for one sample

**Found** by reading the code. No release had this.

**How it showed.** A push of 0 and a stored sample of 0.04 overlapped in time, and counted as agreeing. For ozone in parts per million, those lie on either side of a usual threshold.

**Cause.** [A rounded copy](rounded-copy-blinds-sensor.md) could be 0.05 off, whatever the size of the value.

**Fix.** In the order of readings it must also be within 5% of the value. Otherwise the two are disputed. A stuck sensor keeps the wider rule, since there the safe side is to stay stuck.

**Cost.** A device that rounds 0.26 to 0.3 in one channel and not in the other is unchecked until its next reading.

**Test.** Three cases of `RoundedCopiesTest` failed without the fix.
