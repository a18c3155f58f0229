# The 90% interval can leave out most of the forecast, by the server's own account

An independent check found it on real processes, and `adb4a9b2:lab/bugs/searches/interval_misses_value.py` shows it.

**Promise:** P120 (docs/reference/search-api.md: `low` and `high` are a 90% interval; openapi.yaml, `Estimate.coverage`: "The least chance that the value is from low to high").

**Steps:** one server, no fault. Ask for a sensor's interval, and then for the probability of just that range. 1. A counter that stands at 12,345,678, and has gained 1 every ten minutes. 2. Humidity, of a kind from 0 to 100, that wanders between 94 and 100. With --control, the counter stands at 45,678, and the humidity is 50 lower.

**Expected:** about 0.9 or more. Got: 1. The estimate's `low`, `expected` and `high` are all 12,345,700, a range with a probability near 0. A search has it right. 2. `high` is just under 100, in an estimate and in a search, though much of the forecast is at exactly 100.

**Cause:** 1. Estimates.shown rounds to six digits, to the nearest, where Quantiles.shown keeps whole numbers. 2. Quantiles.greatestWith gives Sketch.edgeAt of the last point. That position was rounded on the Axis, so about half of the time it stands for a value a little under the kind's `max`, where the forecast has all that would lie beyond.

**How often:** every run.

**Fix.** `Quantiles` alone rounds these values, and it rounds the interval's ends outwards. A `high` at the last point of the axis is the kind's `max`.
The OGC layer had a third rounding, to a float, and now shows the same numbers as a search.

**Test.** `IntervalTest` asks for the probability of each interval, from an estimate and from a row. Without the fix the counter's was 0.0001, and a humidity's 0.69.

**Cost.** An interval can be wider by one in its sixth digit.
