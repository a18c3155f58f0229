# The gateway took some names for dates, and missed some signs of an old value

**How it showed.** Independent checks, on a real server and gateway. A reply with the key `junction-1`, or a MAC address as a key, no longer verified, as it does on aa481e6. And values still verified beside `X-Cached: HIT`, `X-Cache-Hits: 3`, the key `20270106`, `"down": "3 hours"` and `"system": {"down": 1}`.

**Cause.** [A key that looks like a time](time-as-key-verified.md) raises doubt, and any word that starts like a month passed for one. The others were not known, or passed for [a link's rate](unavailable-with-reason-verified.md).

**Fix.** A key of words and a small number is a name unless one of the words is a month, and a MAC address with a letter in it is no hour. Each of the five signs keeps the value from verifying.

**What failed first.** The first attempt took `octobre 3` for a name. The [comparison of made-up replies](bikes-status-error-learnt.md) showed that before it was committed.

**Test.** Five cases of `MoreRemarksTest`, and `DeviceRadioTest.anHttpAnswerThatACacheOwnsUpToVerifiesNothing`, fail without the fix.

**Checked.** An independent check, on a real gateway and server, saw none of nine replies with a sign of age verified; aa481e6 verifies them all. Replies with `junction-1`, three like keys, a MAC address as a key, `X-Cached: MISS` or `X-Cache-Hits: 0` verified. A MAC address as a key under `seen` is no reply, since that name is taken for a time's; aa481e6 verifies it.

**Cost.** A device with a serial number such as `20270106` as a key no longer verifies.
