# For up to a second, an estimate has no `doubt` about evidence that is older than its kind's `max_age_s`

An independent check found it on real processes, and `lab/bugs/searches/estimate_goes_by_old_max_age.py` shows it.

**Promise:** P31 (docs/apps/search.md, "Look up one sensor": `doubt` says when a search would not trust the forecast), and P80 (a change to a kind gets its 200 once every shard uses it).

**Steps:** one server, no fault. River gauges last read 2,000 s ago, where `max_age_s` is 900. 1. Raise `max_age_s` to 3,000, and lower it to 900 again. After the 200, ask for an estimate. 2. Split the shard, while asking for estimates. With --control, the kind is put again unchanged, and there is no split.

**Expected:** `doubt: "old-evidence"` every time. Got: `doubt: null` after the change, and after a split, in which no setting changed at all.

**Cause:** Estimates.make goes by EvidenceAge.maxAgeMillis. A search refreshes that first (LocalParts.followMetadata), but an estimate relies on ShardUpkeep.run, once a second. A state that is rebuilt, as by a split or a compaction, starts with 3,600 s.

**How often:** every run, and after nearly every change or split.

**Fix.** The asker sends the limit that its metadata gives, with that metadata's version. The shard turns away a version from before an acknowledged change, as it does for a search, and the asker tries again.
A server of 0.3.0 sends and reads neither, and behaves as before.

**Test.** `RegistryTest.shouldEstimateASensorAsASearchDoesAndSayWhenItIsInDoubt` changes the limit four times, and asks every server at once.

**Cost.** A server that is cut off from the metadata, and has missed such a change, gives a 503 for an estimate.
