# The clients never demoted matches that were only counted

**How it showed.** A tester's lead, which a test confirmed: `demoteExpired` left `verified_match` of a count as it was, however old. So did a late reply or a suspend. The same held for the matches in a first page's totals that the page does not list. Servers kept [their promise](bug-waiting-count-verified.md).

**Cause.** Only rows come with `verified_for_ms`, and the clients went by nothing else.

**Fix.** Servers count only matches that will last about a second. Both clients give those a second from the reply, or from the end of `wait_ms` if the reply was later, and then count them as unchecked.

An exact time would need a new field in three formats. A second from the request would need none, but would demote every count that had waited for its readings.

**What failed first.** The first attempt passed.

**Test.** `VirtualTimeTest.matchesThatAreOnlyCountedRunOutToo`, and "matches that are only counted run out too" in `client.test.js`, fail without the fix.

**Checked.** A tester kept counts of 10 verified matches from a real server, twice in JavaScript and once in Java. All were verified after 0.5 s and unchecked after 1.2 s, and a count with no wait that a proxy held for 1.3 s arrived unchecked in both. The command still printed 10 verified in 5 of 5 counts.

**Cost.** A count that arrives over a second after its wait has no verified matches. The time is not exact: a reply that was delayed but came within its wait, or a count that a server shared, can stay verified for up to `wait_ms` and a second too long.

**What is left.** That is an open bug. The field that would fix it was not tried. `DelayedCountTest` is expected to fail: the Java client delivers 7 verified matches from a reply that took 3.9 s of a wait of 4 s.
The JavaScript client has the same rule, and no such test.
