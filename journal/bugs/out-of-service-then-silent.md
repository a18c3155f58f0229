# A sensor that falls silent while out of service stays rejected

**Found** by reading the code. **Open.**

**Cause.** An "out of service" itself counts as a miss, so the count cannot show two unanswered reads after it. The sensor is rejected until that word is `max_age_s` old.

**A fix that has not been run.** Store one bit for the first unanswered read, and take the date from the "out of service" at the second.

**Test.** Two cases of `SilenceAfterOutOfServiceTest` are expected failures.
