# Two servers gave an age that was too old, just after a clock was put right

**How it showed.** Burn seed 15880179 has two servers. One's clock was set 78 s ahead, both crashed and started, and the other went by the wrong time.
The first restarted 51 s later with a true clock. A search 0.6 s after that gave a push of a moment ago the `age_s` 78. Its value and `taken_at` were right, and the checker found no other such row.

**Cause.** By the trace, the other server still went by the time that it had taken from the first. We did not confirm which server answered.
It is not new with [the fix to a like case](restart-revives-wrong-time.md): the seed fails in the same way before it.

**Fix.** A time that is borrowed from the only other server that answers, and that has no majority, is a lease of 500 ms. The borrower asks every 200 ms, and gives no ages once the lease has run out. No server restarts that quickly.

**Cost.** While two servers disagree and the one that is ahead is silent, the other gives no ages and holds pushes. That ends when it hears another server, or leads a group alone.

**Test.** Other changes moved the burn's seed off the case, so its passing proves nothing. `ClocksPutRightTest.shouldGiveNoAgeByTheTimeThatAPartnerHadBeforeItsReboot` sets the case up directly, and fails without the lease.
