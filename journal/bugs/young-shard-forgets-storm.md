# A shard could forget a storm

**How it showed.** An independent check found it, on one real server with no fault. 300 air monitors had imported histories, and had never been read. All rose 7.5-fold, and 100 or more were read, some twice within seconds.
In 3 of 18 kinds, a complete answer still rejected 178 to 200 of the rest, many at under 1%. Such a shard also marks nobody in [a backup](restore-forgets-the-storm.md).

Older shards did it too. A rig, not kept, read a third of 150 or 300 monitors three times each, with a jitter of 3%. It varied the shard's age, the levels, the storm and the pace, with 20 orders of reading for each. We printed the best course after every reading.

**Causes and fixes.** The guess that second readings pass for further moves was only the start of it.

| Cause | Fix |
|---|---|
| A change between the straight and the logarithmic scale cleared every move, and a storm's readings can make that change. | Each move is converted, at the value that its district's middle sensor has in calm. |
| "Those turns were one slope" began again with no memory of how far they had gone. Second readings showed a pace of nothing, and the whole move shrank with it. | The new course is as sure of the whole distance as the old one. |
| "That step was the start of a slope" could replace a rise of 130 by the slope of one sensor's jitter. | The slope must go further than the step. |
| Jitter taught the front's timing, which all of a course's moves share. It drifted by minutes, until the storm had not yet come, or had come before the others' last readings. | A sensor that has moved teaches timing only by a reading that spans 0.3 of the largest move. |
| Where the front was thought to come late, a suggested slope was divided by a time near or under zero. | It is divided by at least the real time. |

Log entries from before are learnt by their old rules (`LearningRules`). Over 20 simulated storms, those gave the same bytes as the old code.

**What failed first.**

- Putting off the change of scale: 8 of 20 orders still failed.
- One factor for all of a course's moves, which halved the storm when a doubtful move followed it.
- Learning timing from large changes alone, which cost slow fronts too many reads.
- `StormTest`'s limit of 800 sentinel reads for air. That count is nearly a lottery: the old code exceeded 800 in 17 of 80 storms, with a mean of 558. Much of it went on refuting a neighbour's slope that was really a step. A slope is now news only at 90%, which gives 5 of 80, and 378.

**Test.** `YoungShardStormTest` and `SecondReadingsTest`; each of the five fixes, taken out alone, fails a case. The rig lost 1,365 of 5,120 storms before, and 4 after, on new orders. The check's script rejected nobody in 20 kinds.

**Checked.** An independent check reran the script twice on a real server with ed1b7e08, and none of 20 kinds rejected any sensor. Nor did 18 more kinds, whose sensors went to between 0.13 and 100 times their level and were read up to three times.
In 8 of those the storm then ended, or went as far again.

**Cost.** Each figure is from one run of `stress` on one server, with these kinds alone, before and after. A whole day of docks gave the same report.

| Scenario | Kind | Contacts | Missed, % | False, % | Calibration |
|---|---|---|---|---|---|
| `harborline-day`, seed 12 | Air | 4.44, 4.35 | 0.46, 0.46 | 0.49, 0.50 | 0.003, 0.005 |
| | Rivers | 4.85, 4.86 | 0.16, 0.17 | 0.18, 0.18 | 0.009, 0.011 |
| `day-flood`, seed 12 | Air | 11.07, 11.46 | 1.34, 1.34 | 1.37, 1.37 | 0.003, 0.003 |
| | Rivers | 5.97, 5.70 | 0.44, 0.46 | 0.10, 0.10 | 0.011, 0.010 |
| `storm-fifth`, seed 13 | Air | 8.78, 8.76 | 0.31, 0.29 | 0.51, 0.54 | 0.015, 0.014 |
| | Docks | 8.55, 9.04 | 2.07, 2.12 | 1.48, 1.49 | 0.008, 0.014 |
| | Rivers | 9.64, 9.69 | 0.52, 0.73 | 0.42, 0.51 | 0.015, 0.015 |
| Means of its seeds 21 to 23 | Rivers | 10.42, 10.47 | 0.52, 0.49 | 0.39, 0.39 | 0.017, 0.015 |

On the first three, the same gates failed before and after: `slices` and `abstaining` in the flood, and `abstaining` in the storm. When a storm moves only every third sensor, it draws a quarter of the sentinel reads, and 17% of those sensors are on the wrong side where 13% were, though no more are sure.

## What was left: a storm whose readings jitter by a tenth

With readings that differ by 10% within seconds, some thirty times what their history allows, the rig lost 900 of 1,280 storms before, and still loses 55, some only for a few readings. `SecondReadingsTest.norIfReadingsJitterByATenth` is expected to fail.

We tried allowing a moved sensor a jitter of 2% of its move, with timing taught only by readings that span half of it. That left 7. But it made ordinary storms worse: over four seeds of `storm-fifth`, rivers' missed matches went from 0.55% to 0.77%, and their calibration from 0.015 to 0.025, which failed its gate on seed 13. It was not kept.
Refusing to smooth a course whose first step is most of it left 46.

A later attempt changed only the share of a move that a reading must span to teach timing. Of 600 such storms, in the six cases of `SecondReadingsTest`, 9 were lost at 0.3, and 3 at 0.5 or 0.7.
At 0.5, over seeds 13 and 21 to 23 of `storm-fifth`, each run once, rivers took 3.6% more contacts, and their missed, false and unchecked shares went from 0.65%, 0.41% and 0.46% to 0.68%, 0.48% and 0.54%. It cures nothing outright, so it was not kept either.

## Closed: a record that jitter cannot revise

Each earlier attempt tuned the filter, and paid for it in ordinary storms. The fault is in the design: the courses are the only record of a move, and every reading may revise all of them.
`ObservedShifts` is a second record, a run rule. Six sensors in a row that go far the same way leave a shift, and only sensors that were last read *before* it can refute it. Second readings
therefore cannot touch it. It changes a forecast only where the courses have lost most of the shift, and then by at most half, so a disagreement shows as unchecked and buys a read.

Storms lost, of 600 (the six cases of `SecondReadingsTest`, 100 orders each):

| | Jitter of 10% | 20% |
|---|--:|--:|
| Before | 7 | 40 |
| The shift is the median of the six; it counts as lost under half | 0 | 5 |
| The same, lost under 0.7 | 0 | 4 |
| The second smallest of the six, and shifts both ways say nothing (kept, with the changes below) | 0 | 5 |

We had expected the median to be harmless. It was not: where sensors move by very different amounts, a rise and its fall were measured on different sixes and did not cancel. Ninety seconds after
such a storm had left, the mean bias of eight runs was -0.045, against -0.017 with no guard. The kept form gives -0.02. Weighing a course by the share that follows it also let the
guard overrule the rim of a storm, and gained nothing in the table, so that went too.

The new record is stored (version 5 of the forecast state), and only entries with rules 6 teach it. The test that was expected to fail now passes. At 20% the few storms that are left are underestimated and not lost
outright, as far as we can tell from the thresholds; the manual states that as a limit. [The storm's journal](../storm-budget.md#large-sensors-go-further) has two changes that came of this one.

**Checked.** An independent check ran 1,680 storms through the forecaster of 150 monitors, with new levels and orders, and none was lost by the measure of `SecondReadingsTest`.
The shard was new or two hours old, the values went to 0.2, 3 or 7.5 times their level, and the jitter was 3% or 10%. Besides the plain case, it restored the state several times within the storm,
left every tenth sensor unmoved, read each sensor three times running, read only five sensors, and read fifty for twenty minutes.
In the seventh case the storm ended, and no run left over 15 of the 100 unread sensors sure that it went on. The check did not run without the guard, or on a real server.

## Closed: jitter of a fifth

Run again, the six cases lost 30 of 600 storms at 20%. Most still had their observed shift, but the guard was silent: the hypotheses kept the rise, and had undone it with many small false moves, which counts as a storm that has ended.
In every one, sensors were straying both ways by at least twice their spread, which `Scale.unrest` already measures. So from an unrest of 1.8 on, the `Hedge` of a continuous value now grows from 1% to half of its forecast.
None of the 600 is then lost. The threshold was chosen on those same storms. Twelve towns of air and four of rivers gave the same calibration in a storm as without it. `SecondReadingsTest.norIfTheyJitterByAFifth` is the test.
