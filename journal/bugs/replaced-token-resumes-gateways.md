# A recovery resumed gateways after its token was replaced

**How it showed.** An independent check of the fixes found it (`lab/bugs/recovery/replaced_token_resumes_gateways.py`).

**Cause.** [The checks of the token](replaced-token-forces-recovery.md) left out the last step, which resumes gateways if the caller says that the old cluster has stopped.

**Fix.** It checks the token before it spends the budgets, and again inside its edit.

**Test.** `TokenReplacedInRecoveryTest.shouldResumeNoGatewayOnceTheCallersTokenIsReplaced` fails without the fix.
