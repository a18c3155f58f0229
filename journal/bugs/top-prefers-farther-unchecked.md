# `top` dropped near matches for farther, unverified ones

**Found by** an independent check of 0.3.0 on real servers: `adb4a9b2:lab/bugs/searches/top_prefers_farther_unchecked.py`.

**How it showed.** With `confidence=1`, slow docks at 10 and 20 m lost their places to docks at 800 and 900 m that only push.

**Cause.** A row that was unchecked for `budget` was in the same tier as verified ones, and so ahead of every late one.

**Fix.** Only a verified match replaces a late one. See [one order for top](../one-order-for-top.md).

**Test.** `LateMatchesTest.aLateMatchDoesNotGiveWayToOneThatIsNotVerifiedEither`.
