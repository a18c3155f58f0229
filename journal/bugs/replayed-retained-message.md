# With `--date-by-arrival`, a retained message that another broker sends again is dated as new

**How it showed.** An independent audit noted that a site's broker sends its retained messages again whenever it reconnects, and that MQTT 5 can show the retain flag. The value of a dead device is then fresh again. The manual stated it as a limit.

**Why the flag is no cure.** With Retain As Published, the bridge would see the flag on that replay. It would also see it on every message of a device that publishes straight to the broker with the flag set, which the manual supports and many devices do by default.
Take two histories. In one, a device repeats its value as a retained heartbeat. In the other it has died, and a site's broker replays its last message at that moment. The bridge gets the same topic, flags and bytes in both, and MQTT does not name the publisher.

| Rule | The replay | The heartbeat |
|---|---|---|
| Date both, as now | Wrongly fresh | Right |
| Date no retained message | Right | Every such device is unchecked for good. |
| Date no retained message that equals the last | Right, unless the value changed during the outage | A steady device turns unchecked, and its silence never counts. |

We built neither of the last two, since each breaks the devices that the option is for. The default is safe: without the option, no such message gives a reading.

**What is left.** It is open, for an operator who gives the option although another broker holds messages on the way. `IntakeTest.aMessageThatAnotherBrokerSendsAgainIsNotDatedAsNew` is expected to fail.
