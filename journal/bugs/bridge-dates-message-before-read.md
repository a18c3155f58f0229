# A message with no time lost to a read that it followed

**Found by** an independent check of the clients and connectors: `lab/bugs/connectors/bridge_dates_message_before_read.py`.

**How it showed.** A message 0.1 s after a read left its sensor unchecked, and one after a move was dropped.

**Cause.** It was dated by the last answered ping, up to a second early.

**Fix.** While pings come back on time, it is dated by its arrival less the last round trip. Otherwise the old bound holds.
The cost is that a stall which ends before the next ping is overdue goes unseen, so a date can then be up to 1.1 s too late. Twenty pings a second would keep the bound exact, but would load a metered link all day and still lose the closest messages.

**Test.** `MessageReaderTest.anUndatedMessageIsDatedByItsArrivalOnlyWhileThePingsAreOnTime`. `ConnectionPartsTest.aMessageThatStalledBetweenTwoPingsIsNotDatedLate` shows the cost, and is expected to fail.
