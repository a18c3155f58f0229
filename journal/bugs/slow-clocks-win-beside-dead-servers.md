# Three slow clocks of seven won while two other servers were down

**How it showed.** An independent check of requests' records found it on real servers, with `adb4a9b2:lab/bugs/recovery/slow_clocks_win_beside_dead_servers.py`.
Seconds after the two deaths, the slow servers went back to their own time. They refused true pushes, and gave ages that were 120 s too young.

**Cause.** [The earlier fix](minority-of-clocks-wins.md) asked all servers only if one of a sample of four differed. A sample of the two other slow servers and the two dead ones did not, and three of five passed for a majority.

**Fix.** A majority is always one of all servers, and those that were not asked count as silent. A sample can only pass on a majority's word.
That also covers wrong clocks that are cut off together, or boot first. See [the rule](../agreed-time.md).

**Test.** Both cases of `MinorityOfWrongClocksTest.shouldKeepTheTimeOfFourOfSevenLongAfterTwoOfThemHaveDied` failed before, and so did 8 of the 15 seeds of its test of a power cut.
