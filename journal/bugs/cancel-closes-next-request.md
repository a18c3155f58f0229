# Cancelling a finished request closed the next one's connection

**How it showed.** An independent check of the clients left it as a lead, and a test confirmed it. The next request never heard any outcome.

**Cause.** An HTTP/1.1 exchange kept its connection after that had gone back to the pool.

**Fix.** It closes the connection only while that still carries it.

**Test.** `Http1LineTest.cancellingAnExchangeThatIsOverSparesTheNextOnItsConnection`.
