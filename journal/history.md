# Reading a history

## A row for each change

Taken for samples, a log of changes says that every reading differs from the last, and the forecast is inverted. We could have asked the operator
which it is, but one who does not know the difference is the one who needs it.

"No value is repeated" fails twice: noisy air never repeats either, and a log with an hourly heartbeat does. What holds is that a row which comes
**early** is, among samples, the likeliest to repeat, and in a log never does. For noisy values, repeats are compared with the smallest steps.
Of the recorded traces it takes bays, docks and rivers for logs, and air for samples, which is how they were written.

The recorded bays went through `import --history` into a real server, cut at a weekday's noon, and were asked about some 80 s later.

| History | Predicted matches that were true | Brier score |
|---|--:|--:|
| Changes, taken for samples | 0 of 12 | 0.368 |
| Changes, held between rows | 442 of 447 | 0.0313 |
| Sampled every 5 minutes | 562 of 580 | 0.0308 |

## Stuck sensors

A sensor is stuck when its own habits say that it should have changed many times. The first rule never fired, because a stuck sensor teaches its habits
that it is a still one; it stops teaching at a quarter of the limit. The second flagged 80 of 28,000 bays after a day or two, and over a third of those moved
again the next day. A busy one alone failed `abstaining`. Two states now need four days too.

We left a stuck sensor's probability alone and changed its label. The probability is of what the sensor will read, and is right.
