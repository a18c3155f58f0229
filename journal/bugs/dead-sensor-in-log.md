# A dead sensor became a fresh, sure match

**How it showed.** After `import --history` of a log of changes, a bay that had been dead for three days matched at 0.9995 with `age_s` 147. Ten plain samples with a dropout passed for a log.

**Cause.** A log's last value was held to the end of the file, and the invented samples counted as evidence. And one step of each sensor is always its least, which was taken for a sign of a log.

**Fix.** A value is held only up to the sensor's own last reading, so its evidence dates from a real row. Holding for the sensor's usual gap was the other option; it still invents up to that gap, and `age_s` would be untrue. Each sensor's least step is left out of the count.

**What failed first.** `SamplingTest` asserted the holding. It now asserts the opposite.

**Test.** `HistoryAgeTest`, which failed 2 of 2 before, and `SamplingTest`.

**Attempts to break it.** An independent check imported six logs into a real server, with a dead bay whose last rows were blank, fault codes or in conflict, with one that came back, and with `--retrain`. Each sensor's age was that of its own last reading.

**Cost.** After an import, a live sensor that has not changed for its kind's `max_age_s` is unchecked until it is read: one contact each, at most.
