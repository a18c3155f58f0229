# One gateway spoke for another

**How it showed.** With its own certificate, south had a sensor of north's marked as an offender. At north's address it got a `verified-match` of 19 for a dock that read 0.

**Cause.** A crossing convicted before its gateway was compared with the sensor's. An outcome was matched to its charge by boot id alone. And probes went to whoever answered at the address.

**Fix.** An outcome counts only from the gateway in the charge. The leader passes on `BROKEN` only from the sensor's own gateway, and only if the sensor may hold an arm. That is decided before
the log, so older entries apply as they did. A request goes only to a certificate that may bear the gateway's id ([the same check as for servers](gateway-receives-the-log.md)).

**Test.** Two cases of `RogueGatewayTest`, which fail without the fix.

**Checked.** The script that showed it passes on real processes. An independent check had south add a crossing for north's sensor to every report, with extreme numbers in random fields, for 15 simulated minutes on 24 seeds.
North's sensor was never blamed, and another of north's verified at its true value. In one seed the planner spent all the budget of north's sensor, so the test verifies a new one; why it did was not traced.

**Cost.** None. Holders of the shared certificate from `init` may still bear any id, as documented.
