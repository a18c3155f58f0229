# Siblings were dated by one server's wrong clock

**Found by** an independent check of the fixes to the connectors: `adb4a9b2:lab/bugs/connectors/sibling_dated_by_wrong_server_clock.py`. No release had it.

**How it showed.** With one server of three an hour behind, a fresh value that was pushed through it was an hour old.

**Cause.** [The gateway goes by the `Date` of a push's reply](sibling-dated-by-gateway-clock.md), which came from the machine's clock.

**Fix.** That reply's `Date` is the time that the servers agree on, which also judges the push. A server of 0.3.0 still gives its own.

**Test.** `PushDateTest`.
