# A pushed NaN left the old value sure

**Found by.** An independent check of real inputs.

**How it showed.** Python writes a failed measurement as a bare `NaN`. Such a line was refused with no sensor's name, and with advice on a setting of the parser. The gauge stayed a match at 0.999.

**Cause.** The parser stopped at the token, so the server never learnt the line's `id` and `taken_at`.

**Fix.** Allowing that one token would leave `nan`, `inf`, `None`, `0,4` and a value that is missing altogether. So `BrokenLines` makes out the id and the times of any pushed line that is not JSON, and the line counts as one with no value. A line that has two ids names no sensor.
In a body that is one JSON array, `NaN` and the infinities now cost only their own row. `harbinger push --value NaN` sends a line that puts the sensor in doubt, where it used to send nothing.

**Left.** An array with any other broken token is still refused whole, with a 400, since nothing shows where its rows begin.

**Cost.** None for a sound line.

**Tests.** `PushLinesTest` and `ApiTest.aLineThatGivesNoValueLeavesItsSensorUnchecked`.
