# A `top` that did not wait could skip a sensor that had just become a match

**Fixed.** It broke P17: `top` skips no nearer match. The five promises hold, since no row is false and no `seq` goes back.

**Found by** the outside check, twice in 122 cases of one run, on cold servers before any fault. That record was not kept. `DoubtedReadingsTest` stages the same symptom.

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

**Fix.** The last option, in a simple form. A reading's keys carry its exact value, and `Forecasts` bounds the sensor's chance by it, for every mode. A search under a lease or a confirmation has no doubts, and pays one test for null.

| The unapplied value | The chance | Why |
|---|---|---|
| Is a match | At least 0.99 | The sensor did say so, whether or not the entry commits. Our first plan was 0.51, but a ranking of groups takes only sure ones, and would still have skipped it. |
| Is a match, and the search asks about over 20 s ahead | At least 0.51 | One reading makes nothing sure that far ahead. |
| Is no match, or is "out of service" | At most 0.51 | The leader may still show the earlier match, so it keeps its place in `top`. But no count or group may be sure because of it. The old code was. |
| Is a match, and was taken over 20 s ago | At least 0.51 | Nor does an old reading make the present sure. |
| Is a match with an `as_of`, and is no later than the sensor's reading or closure | At least 0.51 | It may be a correction or a reopening, and may be out of date. |
| Is a push from the future, or is no later than the sensor's reading and differs | At most 0.51 | It replaces nothing, but may leave the sensor in doubt. |
| Is an outdated push, one under another gateway's key, a stored sample that repeats, or no reply | As before | It changes nothing. |

The first version gave 0.99 to every unapplied value that matched. [An independent check](../checking-the-last-fixes-of-0.5.0.md) showed that many of those are never taken.

A true forecast from the value would need a copy of the sensor's model, and the rules that order readings, on the query's thread. That is too much for a row that is unchecked for some milliseconds.

**Left.** An uploaded history has no value in its keys, so its sensor keeps the earlier chance until the entry is applied. No verified match can be skipped that way.

**Tests.** `DoubtedReadingsTest` has `top`, `any`, groups and counts. Tiles and watches take their chances from the same stage.
