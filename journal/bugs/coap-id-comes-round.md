# A device could be sent one message id twice

**How it showed.** Found by reading the code; it was not seen on a device. A gateway that sends 266 CoAP requests a second uses every id within 247 s. A device that gets one again in that time repeats its earlier
acknowledgement (RFC 7252, 4.5). For an arm that has the same token, so the old value would have verified, about once in 65,536 such pairs of reads.

**Cause.** One counter served all devices, nothing bounded how fast it ran, and a restart began it at random.

**What failed first.** A counter for each address and port. An independent check armed a scripted device over UDP, made 65,535 other reads in under 10 s, changed the value from 7 to 3, and armed it again.
With the other reads at another path of the same address and port, as behind a proxy, it got the old 7.

**Fix.** `MessageIds` gives each id to a tick of 10 ms, and lets it be used once for each address and port, within 20 s of that tick. It comes round after 307 s at the soonest. A probe for which none is free is not sent,
and its outcome is `BUSY`, which costs no budget. Ticks count from 1970 and a new boot uses none from before it held the port, so the same holds across a restart with nothing stored. Arms and plain reads have half of the ids each.

Waiting for an id would have sent probes past their deadlines. More source ports would not do for arms, which a device files under the port.

**Tests.** `SharedEndpointTest`, which was expected to fail, now passes; its reads may now be refused, so it catches that. `MessageIdsTest` floods one endpoint through six boots on a clock of its own. It fails with the refusal
taken out, and with a new boot allowed earlier ticks. `ObserveTest.aProbeForWhichNoMessageIdIsFreeIsNotSentAndIsCalledBusy` fails without the refusal too.

**Checked.** An independent check put 4,000 sensors, half of them with `reports`, behind one scripted CoAP port, and had a real server verify them for five minutes while the gateway of 2d5ba659 was killed and restarted twice. None of 10,582 requests repeated an id within 247 s, and 3,997 sensors verified, each with a value that it had given. That is too few requests to use every id, so it checks the restarts more than the limit.

**A bug in the fix.** An independent check's reading found that the relay noted a new arm before the radio refused it, which revived an old arm that had been dropped. The relay now goes back to the old one after a `BUSY`.
`RelayArmsTest.anArmThatTheRadioDidNotSendLeavesTheOldOneAsItWas` failed before that. Nobody has tried to break this part.

**Left.** If the wall clock was stepped, or the machine suspended, between two starts of a gateway, the second starts at an unrelated id, as RFC 7252, 4.4 advises for every start. A sensor that is armed both before and after that restart,
within 247 s, then has one chance in 32,768 of getting its own earlier id.
`MessageIdsTest.noIdRecursAfterARestartWithAClockThatWasSetBack` shows that, and is expected to fail. These ways to close it were weighed on paper, and none was built:

| Option | Verdict |
|---|---|
| Count ticks by the machine's monotonic clock | It mends a step between two starts, and breaks every quick reboot under a true clock. |
| Count them by the servers' time | That can step too, and a request's delay would have to be waited out at each start. |
| Arm nothing, or verify no arm's answer, for 247 s after a start | It closes the gap. But every restart of every gateway would leave its armed sensors without reports, or unverified, for four minutes. |
| Store the last tick | It closes the gap, unless the folder is lost or put back. A gateway has no folder today, so every deployment would need one. |

**Cost.** One address and port takes 100 plain reads and 100 arms a second, with 2,000 of each saved up. A gateway starts 110 ms later.

**Since 0.5.0** no sensor is armed, so this can only concern an arm that an earlier release left. See [retiring arms](../retiring-arms.md). The tests and scripts that armed a sensor are in d74469ca.

**The stepped clock, since fixed.** Every probe comes with a server's time. If that is over 500 ms from the gateway's own before the first id is taken, `MessageIds` counts ticks by the server's, from that moment on.
A request that was held up does no harm, since it was still sent after this boot began. `noIdRecursAfterARestartWithAClockThatWasSetBack` now passes, and the flood through six boots also runs with a step of up to 200 s at each.

A new source port at each start would have needed no clock. It was not built, because the port is documented and firewalls name it, so an upgrade could have ended all CoAP reads to save one.
If the servers' own clocks step during the restart, a device still has one chance in 32,768 of a repeated id. That costs one read, as a lost datagram does, since the old answer has another token.
