# New messages were backdated after a pause

**Found by** an independent check of the connectors: `lab/bugs/connectors/bridge_backdates_after_pause.py`.

**How it showed.** A message on a new connection was dated 30 s early, and lost to an older reading.

**Cause.** Everything was doubted for 12 s after a pause.

**Fix.** Each connection dates by its own pings. See [the subscriber](../mqtt-subscriber.md).

**Test.** `MessageReaderTest.undatedMessagesKeepTheirOrderAndDoNotGrowYoungerWhileTheBridgeIsPaused`.
