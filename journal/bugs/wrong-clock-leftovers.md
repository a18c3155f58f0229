# A wrong clock still reached estimates, uploads and a server's first answers

**How it showed.** In an attempt to break [wrong-clock-at-start](wrong-clock-at-start.md). On a server whose clock was off, `/estimate` gave an age and a chance for that clock's time, and a model from the future was accepted.
And in its first 0.4 s such a server labelled a sample of 50 minutes ago as sure under `max_age_s=600`.

**Cause.** `Directory` read the machine's clock, not the agreed one. The others were first asked after 0.2 s, and their answers used 0.2 s later, while a replica can catch up sooner.

**Fix.** `Directory` takes the `ServerClock`. `Agreement` asks at once, and goes by the first answer as it comes. That takes one round trip, and catching up takes several; nothing makes a replica wait for it.

**Test.** Two cases of `WrongClockAtStartTest`, which fail without the fix.

**Checked.** No independent check has tried to break it yet.

**Cost.** None.
