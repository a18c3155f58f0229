# The repeat of an MQTT message undid a later one with no time

**How it showed.** An independent check of the connectors found it, with `lab/bugs/connectors/bridge_repeat_undoes_undated.py`. No release had this.

**Cause.** A time in whole seconds was put after a message with no time from that second, however late or often it came.

**Fix.** That is done only within 1.5 s, and not for a repeat. Otherwise [the one rule of order](../reading-order.md) decides.

**Cost.** Such a sensor can be unchecked until its next message.

**Test.** `MessageReaderTest.aTimeInWholeSecondsFollowsAnUndatedMessageOfThatSecond`.
