# 1,000 simulated machines, after the fixes

Two scenarios with 600 servers, 400 gateways and 200,000 sensors in shards of 300, on the virtual clock, with writes, herds, a storm and eleven faults each.
In the first, two servers die for good and later all are restarted; aa481e6 never came back from that. In the second the restart comes first.
Each took about a quarter of an hour, on 12 and 13 GB of heap, with `--warm-up 10s --sample 0.5 --effort quick`. The code had the fixes to the gate and the balancer, and not the last ones to recovery and arms.

| | First | Second | Second, on aa481e6 |
|---|--:|--:|--:|
| Violations of the five promises | 0 | 0 | 0 |
| Cases of freshness | 317,187 | 492,865 | 484,185 |
| Of completeness | 27,852 | 46,219 | 46,294 |
| Of durability | 410,000 | 416,000 | 416,000 |
| Of monotonic numbers | 12,165,097 | 18,965,288 | 18,912,173 |
| Queries | 88,178 | 146,126 | 146,126 |
| Failed, all at the kill of every server | 1,249 | 1,805 | 1,789 |
| Incomplete, all during faults | 80 | 98 | 83 |
| Whole again after that kill | 5.5 s | 5.5 s | 5.7 s |

Neither is long enough to exercise the budget. Both miss the gates `abstaining` and `tails`, as aa481e6 did with so short a warm-up, quick training and a storm.
In the second, the tails are up to a fifth worse than then, for air and docks. The first also misses `calibration`, with 0.039 for air and docks against 0.03.

Two earlier runs of the first came to nothing. One was stopped, since 8 GB was too little. In the other half of all queries failed, through a fault of the lab: it sends answers that
nobody judges without their rows, and the Java client had begun to refuse those.

## Reads under a lease

The outside check that asks one server after another about a sensor while its reading commits was run twice on three real servers, before and after these last fixes.
In 394,000 looks it saw 1,618 readings arrive, and no number went back.
