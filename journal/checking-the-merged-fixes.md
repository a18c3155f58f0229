# Checking the fixes of 0.5.0 together, and tests that fail only for a cause

Each fix had its own tests, and most had an independent check. This page has what was run on all of them together. The machine was overloaded throughout, so nothing here is a timing.

## Results

| Check | Commit | Result |
|---|---|---|
| `lab/promises` on five servers, with `--fleet --races --load 0.5 --seed 4711` and the plan `calm:35,two:15,power-cut,mix:90,recovery,restore,mix:40` | 5cd8f781 | Only P126 was broken. That was [a regression](unusable-readings.md#a-second-value-in-a-time-of-doubt), which 3ef9f33c fixed. The run was too short for the hourly budget. |
| The 18 scripts in Python that showed this release's bugs, unchanged | 4809d8e6 | 17 hold. The other restores under the old credentials, which is now refused. Its copy in `lab/bugs/budget` makes new ones. |
| The burn's seeds 10510001 to 10510030, 20510001 to 20510012 and 30510001 to 30510012 | 4809d8e6 | 53 of 54 pass. The other is traced below. |

**Over half of those seeds needed the operator,** apart from planned disasters: 29 of the 54 waited for a step, and 7 forced a recovery. On 0.4.0 the same seeds give 32 and 7. Of the 30 on five or more servers, 16 waited, and 17 did on 0.4.0.
So the fixes made that no worse. But the 84 of 1,099 in [an older burn](final-burn.md) is no longer the figure to beat.

## A sensor that seemed lost

Seed 10510022 reported that an acknowledged sensor was gone. It has two servers and five rescues, so we first suspected the rescue. But each of the five files had the sensor.
Printing the time of the look-up settled it. It came 1.2 s into the first restore, while both new servers said that they were restoring. Over HTTP that reply has `complete: false`, and the simulated client had no such flag.
It now repeats a look-up that lacks an id while the cluster may lack sensors. With only that change, the seed passes on the same commit.
A second reader found that a lasting loss is still caught, but that a removed sensor would no longer be registered again during a recovery. So the look-up is repeated only for a sensor that should be there.

## Expected failures

A test of an open bug was marked as expected to fail, and 22 of 62 took any exception. Such a test goes on "passing" when its set-up breaks. That matters most in a release that shifts every simulated run.

| Option | Verdict |
|---|---|
| Name the exception's type, as 40 did | A broken set-up mostly throws an `AssertionError` too. |
| Wrap the one assertion that shows the bug | It is the most exact, but many of these tests share their last steps with tests that pass. |
| **State a pattern of the failure's message** | Chosen. `@KnownBug` is about 50 lines, and replaces a dependency. |

Five assertions had a message as bare as "Expecting value to be true", and got a description. A few patterns still name only the comparison.
A bug that shows as a statistic can pass by luck. `StormCalibrationTest`'s first minute did so on 43860e5c, and not on later commits.

## The promise check's own mistakes

| Promise | Mistake | Now |
|---|---|---|
| P43 | It excused a stalled server's 503 after short pauses, and not after a long one. | It is excused for a second after any pause. |
| P108 | It did not know `not-waited` as the reason while a push is being saved. | It takes that reason only while a push of that sensor may be under way. |
| P49 | Its stories and its Java writer went on during an import "at rest". | Both are held. |
| P91 | It compared no reads with no reads. | It needs a read. |

The first two and the last are looser, each for a stated behaviour. P61 has a new check: a recovery may force only a group with a server that it was told is lost.
`.ci/run` plays a short plan. It fails only for the five promises, since the other checks have bounds on real time.

Two checks changed with rescues, after they had failed. A restored model has version 1, and an old cluster's ticket gets a 400. Both are exact, and are what a restore into a new cluster has always done.

## Not done

- The driver does not run `keys confirm`, so no stage forces the metadata in place.
- In a run too short for P91, `doctor.py` calls its lie missed.
- `storm-front` takes over an hour, and was replayed with the change to the forecasts alone. A garbled read now leaves its sensor unchecked, which that replay did not have.
- The scripts of `lab/bugs` were not all run, and those that a seeded test replaces are not yet deleted.
