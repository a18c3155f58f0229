# A proxy that said it does not cache was taken for a hit

**Found by** an independent check of the fixes to the connectors: `adb4a9b2:lab/bugs/connectors/gateway_takes_uncached_reply_for_hit.py`. No release had it.

**How it showed.** Devices behind `PRIVATE_NOSTORE`, `NONE/UNKNOWN`, `disabled` or `X-No-Cache: 1` gave no reading.

**Cause.** [Any unknown report counts as a hit](gateway-verifies-cache-hit.md), and the list of misses was short.

**Fix.** The list has the words for no caching, alone or in pairs, and a header with a negated name is no report.
A report with the word "miss" and no word for a stored copy is a miss too.
An unknown word still counts as a hit, and `status` says that a cache header is the cause. No rule can do better: one vendor's word for a hit and another's for a miss give the same bytes, and the other choice lets a dead device match.

**Test.** `DeviceRadioTest.anHttpAnswerThatACacheOwnsUpToVerifiesNothing`.
