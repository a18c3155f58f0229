# A source counted as unheard up to 5 s early

**Found by.** An independent recorder of requests.

**How it showed.** With a `max_age_s` of 10 and a message every 8 s, the source's silent sensors kept turning unchecked.

**Cause.** `SilenceOdds` took the time of a source's last message from a survey of all sensors, which runs every 5 s.

**Fix.** Each pushed value notes its source's time, and the look that comes every second goes by that too. A source's first value brings the next survey forward. None of it is replicated state.

**Cost.** One update of a small table for each push of a sensor with a heartbeat.

**Test.** `QuietSourceTest`.
