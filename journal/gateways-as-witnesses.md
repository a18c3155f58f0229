# Gateways as witnesses of the servers' time

## The problem

Servers held their time only to each other's, and to the monotonic clock of the one gateway that had last brought an answer. So nothing showed [an error that all servers share](bugs/errors-that-no-server-sees.md), or a lone server's.
Pushes were then put on the wrong side of reads, and ages were too young.

Gateways have clocks too. But they stand in the field, where a wrong clock is far commoner than on a server. A gateway's word must therefore never give a date, and one wrong gateway should cost a healthy cluster nothing.

## The rule

**Monotonic clocks show steps** (`StepWitnesses`). A leader brackets each gateway's clock between a request and its answer. The shard keeps the readings of 16 gateways, each renewed about once a minute in entries that are made anyway.
A reading is compared with the next only across a gap in the leader's own record: a change of leader, or a leap of its clock. After a leap it asks all its gateways at once.

- A step back of over 5 s drops the shard's dates. In a server's first 15 minutes with the shard, so does one of over 2 s, which spares pushes.
- A step forward of over 2 s widens the intervals of earlier reads and reports.
- A server that has kept its own time meanwhile, with no reboot or leap, lets a gateway's clock run 10% fast, as one that is being slewed can.
- Time that a gateway takes for its own suspend does not count towards a step back, since it may be a step of that gateway's wall clock.

**Wall clocks show a standing error** (`WallWitnesses`). Each report has its gateway's wall clock. A gateway's lead is the least that the report's journey allows, so no delay can make one.
If a shard's gateways disagree with the leader, it also asks up to three that the shard does not use. The lead counts only if most of those heard share it to within 2 s. It takes at least two, and one that gives no time sides with the servers. A lead of over 10 minutes is ignored.

| The gateways are | What the shard does |
|---|---|
| Up to 5 s ahead or behind | Each read's and report's interval covers both times. |
| Further behind | The servers' time counts as a guess: a push that differs, arrives during or after a read, and may be the later by the gateways' time, leaves its sensor unchecked. |
| Further ahead | The first delayed push that is earlier than a read by their time disputes it. When the lead falls, earlier intervals are widened as for a step forward. |
| Over 5 s ahead after a reboot, by any amount, though one of them agreed before it. No majority of servers keeps the time, and no monotonic clock has spoken. | The shard drops its dates. Here one gateway is enough, since one that loses its time falls behind. |

## Options

| Option | Verdict |
|---|---|
| Allow 2 s on every lone server | It needs no new field. But with true clocks it would dispute each push of another value in the 2 s after a read. Not built. |
| Log each gateway's lead, and apply it to that gateway's sensors | Built first, and passed 19 of 20 cases. A review rejected it. One gateway that was 4 s off would dispute its sensors' pushes after each read, beside three true servers. One that was an hour behind would let every delayed push blind its sensor. Each read also searched a list of up to 1,000 clocks. |
| Compare every report with the last | That draft did so for steps forward. One gateway whose clock stood still could then have widened a whole shard's intervals every few seconds. |
| Set the servers' time by the gateways' | One bad time source in the field would misdate everything. Not built. |
| **One lead for the shard, by a vote, and steps only across a gap** | Chosen. All 20 cases pass. |

**What failed.** The draft's last case, a step back that hides half of a suspend, failed because an idle gateway is asked only every 10 s, by a clock that had stood still. Asking at once after a leap mended it.
The draft also timed only a report that answered the very last request, which a busy link may never get. A link now also times the first request since it was last answered.

**The first version that landed trusted gateways too much.** It let one gateway overrule a lone server, by any amount. An independent check on real servers with true clocks found five bugs in it within minutes. Their scripts are in `lab/bugs/writes`.

| Script | What happened | What changed |
|---|---|---|
| `fast_gateway_blinds_steady_pusher.py` | Each push disputed the dispute before it, for good. | One gateway has no say, and only one push disputes a read. |
| `slow_gateway_blinds_stored_samples.py` | A gateway a day behind made each stored sample after a push useless. | The same, and the limit of 10 minutes. The gateways' doubt no longer applies to stored samples and reports that follow a push. |
| The same, with `SWAP` | A lead outlived its gateway, if the next gave no time. | Such a gateway votes for the servers. |
| `outvoted_gateway_undates_after_power_cut.py` | A gateway that had always been fast was back first, and seemed to have gained. | The log says which gateways agreed. |
| `one_slewing_gateway_undates_shard.py` | A gateway that ran 8% fast undated a shard at a rolling restart. | The allowance of 10%. |

## Cost

- A report grows by 7 bytes, and a shard by about 60 bytes for each of up to 16 gateways.
- While a shard's gateways disagree with its leader, it asks up to three more for their status every 10 s.
- If most gateways, and at least two, are wrong alike by up to 10 minutes, a push near a read leaves its sensor unchecked until its next value. The leader logs a warning.
- A lone server drops its dates if it reboots while its only gateway's clock goes from true to over 5 s ahead.
- A gateway whose monotonic clock runs faster than the 0.1% that the guarantees assume can cost a shard its dates, when a server that has just rebooted is elected.

Gateways of 0.3.0 give no wall clock, and so count as agreeing with the servers. Shards store and apply these figures from cluster version 9.

## Tests

`GatewayAsWitnessTest` has each error of the servers'. It also has the opposite cases: one wrong gateway beside true servers, a gateway's step during a reboot, and pauses and suspends on both sides under true clocks.
