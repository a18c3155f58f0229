# A sensor that fell silent while out of service stayed rejected

**Found** by reading the code.

**How it showed.** A dock said "out of service", and then missed two reads. It stayed rejected until that word was `max_age_s` old, where a dock that had given a value would have been unchecked.

**Cause.** An "out of service" itself counts as a miss, so the count could not show two unanswered reads after it.

**Fix.** From cluster version 9, one stored bit notes the first unanswered read. The second takes the date from the "out of service", which then rejects the sensor no longer, but still keeps its place in the order of readings. Any answer clears the bit.

**What failed first.** The bit was not in backups, which `EveryFieldTest` showed. It now travels with the sensor's saved order.

**Cost.** One bit a sensor. A closed sensor that has fallen silent is unchecked, until it answers or a push says so again.

**Test.** Two cases of `SilenceAfterOutOfServiceTest` failed without the fix.
