# `top` in a box was out of order while readings arrived

**Found by** an independent check of 0.3.0 on real servers: `adb4a9b2:lab/bugs/searches/top_in_box_out_of_order.py`.

**How it showed.** Beside pushes, 12 of 348 answers began with a dock at 0.55, ahead of two at 0.995 and in the place of 1,400 more.

**Cause.** The shard sorted and cut its scope by the forecasts as they were. Labelling then forecast a newly written sensor again, and nothing sorted again.

**Fix.** `TopRows` walks on until enough matches have kept the probability that they were ranked by, and sorts its rows by what they show. See [one order for top](../one-order-for-top.md).

**Test.** `WritesDuringTopTest.aMatchThatBecomesLessLikelyLosesItsRank`.
