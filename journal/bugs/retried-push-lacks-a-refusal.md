# A push that is tried again can lack a refusal

**Open.** It breaks P126 in its report only: the right value is kept. [An independent check](../checking-slow-servers-and-speed.md) saw it once in 47 cases, while two servers were paused in turn.

**Steps.** A request has a second value for the time of a sensor's reading, and then a later reading. The shard saves it, and its leader fails before the reply arrives. The server tries again, and lists no line as refused.

**Cause.** A shard keeps only a sensor's last push. At the second try that is the later reading, so the second value is merely late, and a late push is dropped like a repeat. An app that sends the request again gets the same.

| Option | Why not |
|---|---|
| Keep each entry's verdicts, by a request's number | A new stored table and a new field, for a line that changes nothing. |
| Refuse every late push | Each repeat of a batch would be refused. |
| Answer 503 whenever a try's outcome is unknown | The app's own second try has the same fault, and every failover would fail pushes. |

**Test.** `RetriedPushTest` passes with no fault, and is expected to fail with the lost reply.
