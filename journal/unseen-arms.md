# Arms that are on no record

## The problem

A restore or a forced recovery loses some history, in which any gateway may have armed any CoAP device. That arm is silent until its value crosses, and then makes five contacts that nobody hears.
Two fixes had each doubted the record on one path, and [other paths still trusted it](bugs/lost-history-hides-arm.md).

## Options

These were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| Give arms `c.pmax`, so that a lost one speaks and ends in a known time | The reserve could then expire. But no arm of an older gateway has it, and nothing shows which gateway sent an unseen one. |
| Abandon an arm whenever a ledger counts as lost | Resuming each gateway does that to all sensors, so three gateways would end all reports. |
| Abandon one arm of every sensor | A sensor with 6 reads an hour that never reported would be left with 1. |
| **Record the loss on the sensor, and allow for one arm** | Chosen |

`UnseenArm` is that record. It follows the sensor through moves, splits and removal, like the rest of its arm's origin. Every path calls `UnseenArms`. A forced shard always doubts its arms, and all other paths do so once for each sensor.
A sensor that reports has one arm abandoned. Any other keeps back only what the limit of 30 needs, and only once its gateway has named an endpoint for it, so [HTTP devices pay nothing](bugs/restore-takes-reads-of-http-device.md).
A backup's arm is news only to a sensor that has not yet counted an unseen one. All this applies from cluster version 9, and [finalizing makes up for earlier losses](bugs/restore-before-finalize-forgets-arm.md).

## What it cost

- After a forced recovery, or the restore of another cluster's backup, CoAP sensors without `reports` get at most 25 reads an hour, for good. All sensors on a shared device lose a sixth of their shares, rounded up.
- Each forced recovery takes 5 reads an hour from the sensors with `reports` in its forced shards. After three they are not armed again.

## What no rule can do

In each pair below, the backup, the gateways' outcomes and the device's answers are the same. Any rule must therefore allow the same reads in both.

| One history | The other | So |
|---|---|---|
| The sensor was never armed. | A gateway that is now gone armed it after the backup. | Either [the first loses 5 reads](bugs/restore-abandons-arm-never-sent.md), or the second can have 35 contacts. We chose the first. |
| One arm was left since the backup. | Six were. | Six arms can make 30 contacts at once, so only a rule that never reads is safe. |
| An address translator kept its mapping. | It changed it before each renewal. | The same holds after six renewals, with no loss of history. |

`UnseenArmTest` has an expected failure for each of the last two.

## What is left by choice

- A sensor with a budget under 30 that was armed only in the lost history can pass that budget by 5, once. It stays within 30. The third option would cover it, at too high a cost. `UnseenArmTest` has an expected failure.
- A share of 1 keeps nothing back, so [a device with six or more of them](bugs/device-keeps-back-too-little.md) can pass 30 if the lost history took one of its sensors off the device and armed it.

## A wrong turn

The first version marked the doubt by overwriting the boot that had sent an arm. `EveryFieldTest` showed that a restore then lost that field, so such a sensor has a state of its own, `DUE`.
