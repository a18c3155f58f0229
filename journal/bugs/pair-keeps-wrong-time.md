# Two servers give an age that is too old, just after a clock is put right (open)

**How it showed.** Burn seed 15880179 has two servers. One's clock was set 78 s ahead, both crashed and started, and the other went by the wrong time.
The first restarted 51 s later with a true clock. A search 0.6 s after that gave a push of a moment ago the `age_s` 78. Its value and `taken_at` were right, and the checker found no other such row.

**Cause.** By the trace, the other server still went by the time that it had taken from the first. We did not confirm which server answered.
It is not new with [the fix to a like case](restart-revives-wrong-time.md): the seed fails in the same way before it.

**What was tried.** No fix yet.

**Test.** `BurnTest.twoServersGiveTrueAgesJustAfterAWrongClockIsPutRight` is expected to fail.
