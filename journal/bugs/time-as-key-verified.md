# A time used as a key, or a cache's warning, still verified

**How it showed.** An independent check read it from the code, and tests then showed it. `{"value": 7, "readings": {"2027-01-15T07:50:00Z": 7}}` verified ten minutes later. So did an HTTP answer with `Warning: 110`.

**Cause.** `Remarks` looked for times in members only. Of a cache's headers, `HeaderAge` read only `Age` and the dates.

**Fix.** A key that reads as a time of the past ten years counts as one. Any other key that looks like a time may be an address or a tariff's hour, so it only keeps the value from verifying.
A warning from 100 to 199 with no `Age` makes the value's age unknown, as `"stale": true` does. A twin is mended too: a hit that only `X-Cache`, `Cache-Status` or the like reports verifies nothing.

**What failed first.** The first attempt passed.

**Test.** Six new cases of `MoreRemarksTest`, and `DeviceRadioTest.anHttpAnswerThatACacheOwnsUpToVerifiesNothing`, fail without the fix.

**Checked.** An independent check gave 20 old replies to the reference gateway and a real server with 1bc00374, twice, and 17 verified nothing. A key such as `20270106`, `X-Cached: HIT` and `X-Cache-Hits: 3` still verify. Of 11 sound replies, only one with the key `junction-1`, which looks like a date in June, no longer verifies.

**Cost.** A device that adds its past samples under their times is aged by the oldest, as it is if they are in a list. What the check found is [since fixed](gateway-misreads-keys.md).
