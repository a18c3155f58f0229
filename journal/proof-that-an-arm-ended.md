# What proves that an arm has ended

## The problem

Five scripts took a sound CoAP device to between 31 and 35 contacts in an hour. In each, the reads got back a part of the budget that a live arm could still spend. A device confirms the cancel of any token, known or not,
so a confirmation proves something only if three things hold. Each had been assumed.

| It must be shown that | Was assumed when | Now |
|---|---|---|
| The answer is to this request | [It had the right token](bugs/repeated-answer-hides-arm.md) | The device must have acknowledged the request's message id, and [no arm may be in transit](bugs/cancel-overtakes-arm.md) |
| The request went where the arm did | Either endpoint was unknown: after [a crash](bugs/arm-lost-with-its-gateway.md), [a restore](bugs/arm-lost-in-a-restore.md) or [a change to HTTP](bugs/arm-behind-http-url.md) | An unknown endpoint counts as another, and the arm is abandoned |
| Nobody keeps an abandoned arm alive | [Always](bugs/replaced-gateway-keeps-arm.md) | An arm is a lease, which the servers' watches renew |

## An arm whose endpoint is unknown

These were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| Commit the endpoint with the charge, from a hash in the gateway's status | It misses a changed URL, and the source address differs from device to device. |
| Learn the endpoint by a cancel, and arm only at the next read | It is sound, but every arming costs a second read, and it does nothing for a restore. |
| Abandon every arm whose outcome is lost | Each change of leader would cost some sensors 5 reads an hour for good. |
| **Abandon it unless the same boot vouches for it** | The origin keeps the boot, and outcomes say whether that boot has used only one endpoint for the sensor. Only a gateway's death in mid-probe then costs anything. |

A renewal whose outcome is lost keeps the known endpoint, since a gateway cancels twice before it arms under a new one.

For a lost ledger the last endpoint on record stands in, so it now outlasts its arm, and goes into backups. With none on record, a sensor with `reports` is abandoned once.
We did not assume the same of sensors without `reports`. That would take a sixth of every real sensor's budget at the first restore.

## The lease

It had to outlast a failover, which may take 90 s, and end before the servers give up on a deleted gateway after 300 s. We chose 180 s. In that time an old process can acknowledge at most one report of a CoAP device, whose gap is 1,300 s.
Abandoning an arm already paid for one report at once, and keeps back another. The same rule ended [the arms of a removed kind](bugs/paused-sensor-reports-on.md), and lowered the least budget that
[holds while a gateway is cut off](bugs/lowered-budget.md) from 16 to 11.

## A wrong guess

Remembering message ids, as the CoAP standard asks, looked like the whole cure for the repeated answer, and would have been enough for its script. It fails if the first copy was lost, since the gateway has then seen no id.

## What it cost

- A sensor with `reports` loses 5 reads an hour for good if it comes from a backup of 0.3.0 or before, or is first registered after a restore or a forced recovery. Gateways that give no endpoints are spared.
- After an outage of over three minutes, the sensors that reported meanwhile must be armed again.
- A device that answers separately and cannot be observed takes one more read to be known as such.

## What is still not seen

- A sensor that got `reports` and an arm after its last backup, if its gateway's endpoint has changed too. [A reserve now keeps it within 30](unseen-arms.md).
- Several arms that were abandoned since the backup count as one.
- An address translator that changes its mapping under an arm.

A restore now [abandons one arm of every sensor with `reports`](bugs/restore-forgets-arm-of-later-gateway.md). In each case above, the device is silent until its value crosses, confirms any cancel, and reports to an address where nobody listens.
So servers and gateways see exactly what they would with no such arm, and only a reserve that every sensor keeps could cover it. One arm would take 5 reads an hour from all of them, and leave none for a share of 5.
Nothing bounds how many arms a translator or a lost history has left, and six take the whole budget. No reserve covers those two cases.
