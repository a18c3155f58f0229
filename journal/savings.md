# Savings on a user's own history

**The problem.** A city's first question is what Harbinger would save on its fleet. `compare` refused a CSV, needed four hand-made files, and moved the sensors into a made-up city.

## What runs

| Option | Verdict |
|---|---|
| The lab's replay, with the user's places | Not built. One day of 500 gauges on one simulated server took 150 s, so a week at two levels of demand would take over half an hour. Its city, ids and traces are also made up by design. |
| A formula from the fitted models | Not built. It would be a second planner, and would go by the forecasts that it is meant to test. |
| **One shard's table, forecasts, planner and ledgers, with no Raft or network** | Chosen. A week of 304 docks at two levels of demand, with reading and training, takes 42 s and 70 s of CPU time. |

It leaves out the radio's delay and the gateways' capacity, which flatters a search that waits for a read.

The import itself reads both files, as a dry run against a registry in memory. So they cannot be read in two ways.

## The comparison

Harbinger aims a tolerance above its poller's errors. So "a tenth of the contacts" beside the present poller alone would hide that it is also wrong more often. Some 60 pollers are therefore scored on the same searches, and the page names the slowest that is wrong no more often.
Polling is called as good if that one takes at most one step of the sweep, 15%, more contacts.

Samples are taken by the very polling that we compare with. Held from one sample to the next, they would make a poller in step never wrong. So each change is put at a random moment before its sample, and each poller has its own phase. A test checks that against theory.

## What it showed

Each is one run on a recorded trace, at the default demands. The figures are contacts a sensor-hour, Harbinger's and then those of the slowest poller that is wrong no more often.

| Fleet | Present polling | Light demand | Heavy demand |
|---|--:|--:|--:|
| 304 docks, at least 5 bikes | 29.75 | 1.19 against 72 | 3.11 against 19.5 |
| The same, in a later week, polled every 15 minutes | 4.00 | 0.40 against 3.64 | 0.86 against 2.76 |
| 1,493 bays | 29.75 | 1.50 against 90 | 7.02 against 25.7 |
| 22 air monitors, at most 12 | 24.16 | 1.72 against 120 | 5.06 against 40 |
| 21 gauges, at least 1 m, in a calm week | 29.75 | 3.25 against **0.04** | 4.26 against **0.04** |

At light demand a search waits for its unsure sensors, so Harbinger beats pollers that are faster than the history itself. Those pollers' figures are too good, and so are Harbinger's.
On the calm rivers a daily poll wins, since Harbinger keeps renewing evidence for a flood that does not come. The page says so, and warns that such days say little about a flood.

## A mistake

The options for the list of sensors were first passed whole, as `--sensors-option=--column=lat=Y`. The parser refuses a value that is also one of the command's options, which all of these are. They now go without their dashes.
