# A stock CoAP device's repeats broke the budget

**How it showed.** A day of 2,000 stock devices on a radio that lost 55% broke promise 3 25 times, with up to 35 contacts in an hour.

**Cause.** The reference gateway asked for a confirmable notification every 334 s at most, which left one contact an hour for repeats. A device makes up to five tries without waiting for `c.pmin`,
and those that are lost cannot be counted. At worst that is 55 contacts, beside 15 reads. A cancel also paid for 3 contacts, where the device might just have made 5.

**Fix.** Each report is taken to use all five tries. `c.pmin` is 1,300 s for a budget of 30, and a budget under 9 is refused. A cancel or refusal with a `burst` of 1 pays for five contacts, and so does an abandoned arm.

| Option | Why not |
|---|---|
| Notifications that are not confirmable | A device may still confirm some, and the arm of a dead gateway would go on reporting |
| End the arm when reads show a bad radio | Likely to hold, but the promise has no exceptions |
| Keep the short gap, and have the gateway reject the report that empties a bucket | The bucket must start empty, and a device cannot be told to wait only for its first report. The ledger would have to remember a whole hour. |

**What failed first.** Paying for an abandoned arm at the reads' half rate left `FormerGatewayTest` too few contacts.

**Test.** Both cases of `StockBudgetTest` fail with the short gap, and its property fails if a cancel pays for 3. The day that showed it now has at most 30. `ObserveTest` and `ArmBudgetsTest` asserted the old gap, and now the new.

**Checked.** An independent check ran [24 seeds of simulated stock docks](gateway-endpoint-change.md) with budgets of 9 to 30, amid restarts, cancels, and lost requests and replies. Each of 246 reports took five tries,
and no hour was over its budget. The docks took their gap from `Hold.singleGapMillis` and made all five tries at once, so neither a real device's `c.pmin` nor repeats that straddle a cancel were tried.

**Cost.** Stock arms now save next to nothing. Contacts a sensor-hour in one replay each of a quarter of `day-armed` with `firmware: stock-coap`, seed 2812; both pass the four gates that need no poller.

| | Bays | Docks | Air | Rivers | City |
|---|--:|--:|--:|--:|--:|
| Before | 1.76 | 3.53 | 4.04 | 4.94 | 2.44 |
| After | 2.70 | 4.59 | 4.68 | 5.18 | 3.31 |

**Also seen.** In both lossy days the lab's checker flagged a few reports that were numbered below an earlier plain read: 10 before and 4 after. That read is the [last resort](arm-error-never-read.md)
for a device that has confirmed no arm, which may hold one all the same. A report below the stored reading is dropped, and no client saw a number fall.
