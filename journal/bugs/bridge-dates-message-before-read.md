# A message with no time was dated after it was published

**How it showed.** At first such a message was dated by the last answered ping, up to a second early. One that came 0.1 s after a read left its sensor unchecked, and one after a move was dropped.
328b5771 spared those by dating a message by its arrival, less a round trip, while the pings were on time. A stall that ended before the next ping was overdue then went unseen, and a date could be 1.1 s too late.
020648d6 recorded that as an expected failure. It is often named as the cause, but its own changes to the dates only narrow a different rule, and they stay.

**Fix.** The trade is reversed, and the ping is the only bound again. A late date can put an old value after a read that had replaced it, which is a wrong answer. An early date costs an unchecked label.

**Options not taken.** Twenty pings a second would narrow the bound, but would load a metered link all day and still lose the closest messages.

**Cost.** A message up to a second after a read leaves its sensor unchecked, and one up to a second after a move is refused. If another source pushed for the same sensor in that second, its push counts as the later one.

**What is still later than the ping.** A sensor's dates always rise. So a message with no time that follows one with a time is dated just after that time, even if the device's clock is up to 4 s ahead, or gave a whole second. Otherwise a last will would lose to the value before it.

**Test.** `ConnectionPartsTest.aMessageThatStalledBetweenTwoPingsIsNotDatedLate` is a plain test now. `lab/bugs/connectors/bridge_dates_message_before_read.py` stalls a real link.
