# A push that was tried again could lack a refusal

It broke P126 in its report only: the right value was kept. [An independent check](../checking-slow-servers-and-speed.md) saw it once in 47 cases, while two servers were paused in turn.

**Steps.** A request has a second value for the time of a sensor's reading, and then a later reading. The shard saves it, and its leader fails before the reply arrives. The server tries again, and lists no line as refused.

**Cause.** A shard keeps only a sensor's last push. At the second try that is the later reading, so the second value is merely late, and a late push is dropped like a repeat. An app that sends the request again gets the same.

| Option | Why not |
|---|---|
| Keep each entry's verdicts, by a request's number | A new stored table and a new field, for a line that changes nothing. |
| Refuse every late push | Each repeat of a batch would be refused. |
| Answer 503 whenever a try's outcome is unknown | The app's own second try has the same fault, and every failover would fail pushes. |

**Fix.** Those options were weighed for this bug alone. From cluster version 11 a shard [remembers its recent pushes](../every-push-has-a-line.md) for the feed's sake, so the second try finds the first value and refuses the second again. If the first is no longer remembered, the second is kept as a `late` line.

**Cost.** None beyond that memory's.

**Test.** `RetriedPushTest`, with no fault and with the lost reply.
