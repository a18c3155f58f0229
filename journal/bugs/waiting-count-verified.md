# A total called an old reading verified

**How it showed.** A count that waited 4 s for one shard had `verified_match: 1`, where the only reading was 7.4 s old.

**Cause.** A shard's part was kept through the wait, and its totals looked only 1.2 s ahead. Nothing could demote a match that was counted and not
listed, so a slow round, a relay, a slow reader or a suspend did the same, also to a listing's totals.

**Fix.** No part is kept through a wait, which also keeps `age_s` and rejections current. All totals look 1.2 s ahead. The answer carries the moment
until which they hold, through a relay and up to the socket, and past it those matches become unchecked.

**Test.** `WaitingCountTest` and `CountedVerifiedTest` fail without the fix. `HeldTailTest` holds a count in flow control.

**Attempts to break it.** An independent check ran `BruteForceTest` on other seeds. A first page's totals took a listed verified match from the
predicted, though it had been counted as unchecked. That is fixed.

**Cost.** Each wait asks every shard again. Totals give up a verified match about a second early, and an answer that is held up for a second counts
only the verified that it lists. One new field between servers.
