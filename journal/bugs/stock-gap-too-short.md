# A stock device's silence was trusted too soon

**How it showed.** Once the lab's stock device kept the gap that the reference gateway really asks for, sure labels were wrong 2.3 times as often as stated, where the gate allows 1.5.

**Cause.** The gateway sets `c.pmin` a tenth over the gap, to leave room for repeats: 334 s for 304. The index went by the gap that it had sent. For 30 s after each mute, it took silence for evidence while the device could not speak.

**Fix.** An arm whose outcome has a burst of 1 is held with the longer gap. That needs no new field, so it also holds for gateways that are not upgraded.

**Test.** `ArmBudgetsTest.aDeviceThatSavesOneReportIsKnownToBeMuteForItsLongerGap`. One run each of `stress --servers 1 --kinds air-monitor --duration 4h --effort quick` on `day-armed` with `firmware: stock-coap`, seed 12:

| | Contacts a sensor-hour | Wrong over stated | Unchecked, % |
|---|--:|--:|--:|
| aa481e6, with its kinder lab device | 3.65 | 1.17 | 3.00 |
| The real gap and repeats, and [changes of terms in two reads](rearm-keeps-old-edges.md) | 2.40 | 2.28 | 2.83 |
| The same, with this fix | 4.08 | 1.09 | 3.05 |

**Checked.** An independent check ran stock devices on a radio that lost 55%. `tails` passed, but the budget did not, so [the gap is now far longer](stock-repeats-over-budget.md).

**Cost.** The last row. It and the first are both just over the 3% that may go unchecked.
