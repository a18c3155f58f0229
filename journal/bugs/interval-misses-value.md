# The 90% interval can leave out most of the forecast, by the server's own account (open)

An independent check found it on real processes, and `lab/bugs/searches/interval_misses_value.py` shows it. The cause comes from reading the code.

**Promise:** P120 (docs/reference/search-api.md: `low` and `high` are a 90% interval; openapi.yaml, `Estimate.coverage`: "The least chance that the value is from low to high").

**Steps:** one server, no fault. Ask for a sensor's interval, and then for the probability of just that range. 1. A counter that stands at 12,345,678, and has gained 1 every ten minutes. 2. Humidity, of a kind from 0 to 100, that wanders between 94 and 100. With --control, the counter stands at 45,678, and the humidity is 50 lower.

**Expected:** about 0.9 or more. Got: 1. The estimate's `low`, `expected` and `high` are all 12,345,700, a range with a probability near 0. A search has it right. 2. `high` is just under 100, in an estimate and in a search, though much of the forecast is at exactly 100.

**Cause:** 1. Estimates.shown rounds to six digits, to the nearest, where Quantiles.shown keeps whole numbers. 2. Quantiles.greatestWith gives Sketch.edgeAt of the last point. That position was rounded on the Axis, so about half of the time it stands for a value a little under the kind's `max`, where the forecast has all that would lie beyond.

**How often:** every run.

**What was tried.** No fix yet. The script is expected to fail.
