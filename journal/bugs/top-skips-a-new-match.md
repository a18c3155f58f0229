# A `top` that does not wait can skip a sensor that has just become a match

**Open.** It breaks P17: `top` skips no nearer match. The five promises hold, since no row is false and no `seq` goes back.

**Found by** the outside check, twice in 122 cases of one run, on cold servers before any fault. That record was not kept. `DoubtedReadingsTest` stages the same symptom, and is expected to fail.

**Steps.** A near dock is empty and a farther one is full. The near one is refilled, and the leader shows it as verified. The leader's packets are then 30 ms late.
A `top` with `limit=1` and `wait_ms=0` on a follower lists the farther dock, with `complete: true`. With a wait it lists the near one.

**Cause.** A leader that is 5 ms later than twice its usual round is replaced by a [quorum read](../../docs/internals/reads.md#quorum-reads). The follower has the new reading in its log, but does not know that it is committed.
So the dock is unchecked, and keeps the probability from its earlier reading. That ranks it after every match. A sensor that was never read before has no probability, and fares the same, which would explain the cold servers.
[This was chosen](../checking-quorum-reads-and-tiles.md) with a failed leader in mind, but a busy one is enough. `any` starts from the same order.

| Option | Cost |
|---|---|
| A ranked search takes no proof with a sensor in doubt | A few lines in `LocalParts`. At a busy place some reading is nearly always being saved, so `top` would wait for every election, and for every slow leader. |
| A sensor in doubt ranks as a match | `TopOrder` goes by a row's probability alone. So the row needs a false probability or a new flag, and each empty dock that is being read pushes a real match out. |
| Forecast from the unapplied reading, and still hide it | Right, and it needs no new format. The log's tail must publish each sensor's new value beside its key, for probes and for pushes. |

The last is the one to build. None has been tried.
