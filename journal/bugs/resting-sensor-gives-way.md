# With `max_age_s` under 5, a resting sensor lost its place in `top`

**How it showed.** `BruteForceTest` began to draw `confidence=1` with a wait, `max_age_s` under 5, and `fields`. One `top` of 600 searches, with `max_age_s=3`, listed a sensor at 0.948 ahead of two at
0.976, and left out two more at 0.976.

**Cause.** For `confidence=1`, a row's reason took any reading of the last 5 s as new enough. So a sensor that rested after a reading too old for the search was `not-worth-a-read` or `not-waited`, and
not `budget`. `top` lets such a sensor give way to others.

**Fix.** The label and the reason share one test of whether a reading is new enough to verify.

**Tests.** `ShortMaxAgeTest.aSensorThatRestsAfterSuchAReadingIsUncheckedForItsBudget` and the second property of `BruteForceTest` fail without the fix. With it, that property also held on 14 seeds.

**What the scan does not judge.** It cannot know what a search will read. So each search is asked twice. The first answer is held to the scope, the registry and the gateways' transmissions, and the
second to the scan as well. By the code, `top` looks only a few sensors past `limit` for those that may take the place of one that gives way, where the scan looks at all. No seed showed a difference, until [more were run](top-skips-nearer-match.md).
`fields` is drawn on the index's rows, and not through the formats.

**Attempts to break it.** An independent check verified nine docks on real processes, and asked again 1.5 s later with `max_age_s=1`. All were unchecked for `budget`, in a listing and in `top`. It did not try their rank among others.

**Cost.** None.
