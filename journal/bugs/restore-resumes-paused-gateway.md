# A second restore resumed a gateway that the operator had paused

**Found by** an independent check of the operator's tools, on five real servers.

**How it showed.** A gateway was paused after the last regular backup. A rescue saved the pause. The runbook's next step restored the regular backup too, and that resumed the gateway without a word.

**Cause.** A restore *holds* the gateways that it pauses, and a later one may resume those. It held every gateway that it added from another cluster, even one that was paused there.

**Fix.** A gateway that is paused in the backup is added paused, and not held. If an earlier restore holds it, a take-over whose file has it paused lets go of it. Only the operator resumes it then. It still counts as shared, so it must answer first.

The first version let go of it at any restore. A spare's second restore sends the spare's own gateways, which the first has paused, so that would have let go of them all.

**Test.** `ReturningClusterTest.shouldResumeNoGatewayThatWasPausedInAnyBackup`.

**Cost.** If an older file has a gateway paused that a later one had running, and it has not yet been resumed, the operator must resume it.
