# A small bucket, or an exact log of 30

## The problem

A sensor allows 30 contacts in any hour. A bucket of 3 that gains one every 130 s needs one timestamp, but gives only 27.7 reads an
hour and no long bursts. A log of the last 30 contacts gives all of them, for 60 bytes or more a sensor.

It looked as if it should matter. A breakdown of the bays' errors on `harborline-day` put 49% of the weight of nearest-k answers on
sensors whose bucket was empty, and 55% of those answers' errors. The popular places live at the limit all day.

## What we measured

Parking bays in the harness: recorded traces, tuning sources, seed 12, one day, the price found by the planner. Errors are missed
plus false, in percent; near this point 0.1 of error is worth about 0.1 of a contact, and the scoring noise is about 0.04. Rows
compare only within a group, since the planner changed between groups.

| Ledger | Contacts a sensor-hour | Errors |
|---|---|---|
| Bucket | 2.51 | 3.96 |
| Log, price rising up to 11 times as it fills | 2.57 | 4.07 |
| Log, up to 101 times | 2.72 | 3.90 |
| Log, up to 21 times over its last 15 | 2.57 | 3.96 |
| | | |
| Bucket, with a price that follows the sensor's usual value | 2.46 | 3.97 |
| Log, the same idea | 2.79 | 4.07 |
| | | |
| Bucket | 2.69 | 3.75 |
| Log as the hard rule, paced by a bucket of 3 that refills every 121.4 s | 2.67 | 3.76 |

The log was built in the harness in commit 78c3177 and removed in 18be8c7. The paced form was a ten-line trial that was never committed.

## Why the bucket stays

Our reading of the first rows is that a popular sensor, given the freedom, spends early and is then blind, and no surcharge that we
tried paced it as well as the bucket does for nothing. Paced by a bucket, the log gains under 1%, which is inside the noise: its extra
reads are contacts too. That does not pay for 60 bytes a sensor and a harder proof.

## Wrong guesses

- We expected 5% to 10% from spending a busy bay's reads in its restless minutes. It was not there.
- Keeping one read in reserve for a retry (read only with 2 in the bucket) cost 2%: 2.50 against 2.45, at errors of 3.95 and 4.00.

What did pay, by about 2% in each of three runs, is a price for each sensor that climbs past its own usual value as its bucket empties
(`ReadAdmission`).
