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
- Time that a gateway takes for its own suspend does not count towards a step back, since it may be a step of that gateway's wall clock.

**Wall clocks show a standing error** (`WallWitnesses`). Each report has its gateway's wall clock. A gateway's lead is the least that the report's journey allows, so no delay can make one.
If a shard's gateways disagree with the leader, it also asks up to three that the shard does not use. The lead counts only if most of those heard share it to within 2 s. A single gateway counts only where no majority of several servers keeps the time.

| The gateways are | What the shard does |
|---|---|
| Up to 5 s ahead or behind | Each read's and report's interval covers both times. |
| Further behind | The servers' time counts as a guess: a push that differs, and may be the later by the gateways' time, leaves its sensor unchecked. |
| Further ahead | A delayed push that is earlier than a read by their time disputes it. When the lead falls, earlier intervals are widened as for a step forward. |
| Over 5 s further ahead than before a reboot, where no majority keeps the time and no monotonic clock has spoken | The shard drops its dates. |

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

## Cost

- A report grows by 7 bytes, and a shard by about 60 bytes for each of up to 16 gateways.
- While a shard's gateways disagree with its leader, it asks up to three more for their status every 10 s.
- If most gateways are wrong alike, or the only gateway of a lone server is wrong, pushes near a read leave their sensors unchecked. That is within 5 s of the read for a gateway that is ahead, and by as much as the error for one that is behind.
- A lone server that reboots while its only gateway's clock gains over 5 s drops its dates.

Gateways of 0.3.0 give no wall clock, and so have no vote. Shards store and apply these figures from cluster version 9.

## Tests

`GatewayAsWitnessTest` has each error of the servers'. It also has the opposite cases: one wrong gateway beside true servers, a gateway's step during a reboot, and pauses and suspends on both sides under true clocks.
