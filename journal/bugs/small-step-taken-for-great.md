# A new leader took a small step back for a great one

**Found** by an independent reading of the code, and confirmed by a seeded test.

**How it showed.** A lone server's clock stepped back by 30 s. Later its shard split, and later still the clock stepped back by 3 s. The pushed sensors of the new shard turned unchecked, though a step of up to 5 s should leave them their dates.

**Cause.** The new leader had found nothing to do about the great step, and so had not noted it. At the next step it took the great one for news.

**Fix.** `DateWatch` judges the last step and the last great step each by itself, and notes both in any case.

**Cost.** None known.

**Test.** `PushesUnderSmallErrorsTest.shouldNotDoSoInAShardThatHasBeenSplitOffSinceTheGreatStep` failed before the fix.
