# A NaN in the planner halted every leader

**How it showed.** A new dock answered "out of service", and then with a value. Its leader halted with `min is NaN`. In a quiet shard the NaN first reached the followers
and the snapshots, and then halted each later leader, also after a restart of all.

**Cause.** Such a dock has a chance of 0 and no curve, so `Errors` booked a NaN for the poller. Nothing stood between the planner and the halt.

**Fix.** A sensor that is out of service stays out of the books. And advice can no longer halt a replica: `Planner` guards each call into `Planning`, checks
every number that it steers by, stores, sends or takes in, and starts afresh after a fault, with its settings and what apps owe. A spoilt snapshot
therefore heals as it opens. The calibrations of forecasts and of arms reset in the same way. The guard lies inside the planner's calls, so a reading
is applied alike whether or not they fail. `harbinger_advice_resets_total` counts resets.

**Test.** `FirstAnswerOutOfServiceTest` and `FirstReadingAfterOutOfServiceTest`, which fail without the fix. `SpoiltAdviceTest` gives a planner spoilt
snapshots, samples and messages. No test forces a reset of the calibrations.

**Attack.** An independent check judged about 150,000 sure labels on 12 seeds, with devices that answered at random, moves, splits and restarts. It found nothing.
A second let three real servers of aa481e6 take snapshots with the NaN, and halt eight times. Started on this code, each logged a reset, and none halted.

**Cost.** A reset loses the demand, the prices and the last day of `harbinger quality`.
