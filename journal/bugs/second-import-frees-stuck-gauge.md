# A stuck gauge is trusted again after an import of its last few days, in which it has not moved (open)

An independent check found it on real processes, and `lab/bugs/labels/second_import_frees_stuck_gauge.py` shows it. The cause comes from reading the code.

**Promises:** P21 (a stuck sensor is unchecked); docs/internals/forecasts.md: "It stays stuck ... until it moves". Steps: import two weeks of a gauge, of which the last is exactly 1.05 m. It is stuck. Import its last three days. Expected: it stays unchecked, and listed by `sensors stuck`. Got: a predicted-match at 0.9998, and not listed. Cause: by reading, a history of one value fits the habits of a still sensor, and Forecaster.uploadModel asks only whether the uploaded model is stuck, not the one that it replaces. With --control the second file has both weeks.

**What was tried.** No fix yet. The script is expected to fail.
