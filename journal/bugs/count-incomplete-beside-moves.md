# A healthy cluster gave incomplete answers while many sensors moved

**How it showed.** An independent check saw it in one count of 400. `lab/bugs/searches/count_incomplete_beside_moves.py` has more moves, on three real servers.

**Cause.** A search looks again if a move may have fallen between two of its parts. That settles the move, but the new look can meet another. The search gave up after five looks, however quick they were.

**Fix.** It takes up to 40 looks, and stops at five or more only once it is 4 s past its wait.

| Code | Moves a second | Incomplete counts |
|---|---|---|
| Before | 1,675 and 1,898 | 42 of 620, and 69 of 622 |
| After | 758 and 1,288 | 0 of 645, and 0 of 572 |

No complete count was wrong. The machine was busy and the writers go as fast as they can, so the rates differ, and the runs after the fix were the easier ones.

**Test.** `SteadyMovesTest` has the same load on both sides. Its third count was incomplete without the fix.

**It came back.** An unrelated change of timing made the test's eighth count incomplete. About seven looks in eight are in doubt there, so 40 in a row come once in some 200 searches. That one gave up after 3.5 s, with half of its promised time left.
Giving it more time alone changed nothing, since the count of looks was what ended it. A search now looks until 6 s past its wait, and at most 200 times. The test is unchanged. This makes the fault rarer, and does not end it. On idle cores the script made over 4,300 moves a second, and 6 of 810 counts were then incomplete, none of them wrong. So it is listed as open.

**Cost.** Such a search takes more looks, and can still end incomplete if every look for 6 s is in doubt. Asking again only the shards that the sensors went to would end sooner, but would have to merge parts of different looks.

**What is left.** `SteadyMovesTest.soDoTheyWhenEveryLookIsSlow` is an expected failure. There 200 of 300 sensors keep moving, and half of the asked server's messages are up to 300 ms late. Its second count gives up after 6.4 s. Before the moves begin, the same count is complete.
