# A budget for storms

## How we measure

A whole `storm-front` takes about two CPU-hours, so we tuned on a cut: 40,000 sensors at the city's density and demand, 30,000 of them in the storm, recorded traces, one server, an hour of warm-up,
and a quarter of the clients scored. That is a tenth of the storm, so its target is 3,000 contacts a minute. A run takes three CPU-minutes. Seeds 21 to 23 are the tuning seeds.

We profiled the replay first, hoping for a cheap doubling. There was none: answering queries is 31%, planning 16%, applying entries 9% and the poller 6%, and no method has 4% to itself.

`stress` used to take the cheapest minute before the front for calm. Renewals come in waves (air's calm minutes ran from 450 to over 1,000 contacts), so it now runs a twin with no storm. It also
judges what the target asks and it did not: rejected matches, unchecked storm sensors, and calibration as the storm leaves.

## Large sensors go further

Learning the [onset](bug-biased-chances.md) tipped a case of `StormTest` from a bias of 0.048 to 0.052, where 0.05 is allowed. Eight variations of that storm gave 0.039 to 0.058 on the old code, so the test
had passed by luck. Its monitors are multiplied, while their swings are all alike and so the scale is straight: one distance for all is too far for a low monitor and too short for a high one. Docks have the same trouble, if a
crowd takes more from a large one.

`SizeEffect` regresses a follower's gain on its standardised size, once for the whole shard. It starts at no effect.

| | Before | With it alone |
|---|--:|--:|
| That storm after 90 s: monitors on the wrong side, mean of eight | 8.9% | 1.8% |
| Docks of the cut from five minutes, missed, seeds 21 / 22 / 23 | 2.75 / 2.64 / 3.11% | 2.29 / 2.33 / 2.88% |
| Their false claims | 2.08 / 2.41 / 2.48% | 1.92 / 2.09 / 1.68% |

It first *tripled* the sentinel reads of half of the test storms. We guessed that small sensors were held to too tight a spread, and widened that, which made it worse. Printing the courses showed the cause. With the sizes
explained, a few close readings took a district's `variety` to its floor of 0.002, and ordinary scatter then passed for new slopes, each of which was news to the neighbours. With a floor of 0.015, the median
storm took 420 sentinel reads in its first 90 s, against 860 at the old floor and 290 with no size effect.
