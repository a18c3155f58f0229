# A late message was dated as fresh

**Found by** an independent check of the connectors: `lab/bugs/connectors/bridge_dates_late_message_as_fresh.py`.

**How it showed.** On a thin link a bare number was dated 80 s after its publication.

**Cause.** The keep-alive bounded silence, and not delay.

**Fix.** It gets the date of the last ping that was answered before it. See [the subscriber](../mqtt-subscriber.md).

**Test.** `ConnectionPartsTest.aMessageWithNoTimeIsDatedByTheLastPingThatWasAnsweredBeforeIt`.
