# No recovery from a minority

## The problem

Up to 0.4.0, one surviving server could force the metadata and go on under the cluster's own identity. The servers that it left behind could do the same, so a cluster could have two histories.
Much was built to limit the harm: a new token for each recovery, revoked push keys, paused gateways, and named histories that judge each other. Each had bugs of its own, and [every power cut beside a dead server](waiting-for-holders.md) needed the operator.

## The choice

`servers recover` forces the metadata only if the absent servers can never go on. Otherwise it changes nothing and names `harbinger rescue`, which runs the same recovery on copies and makes a backup.
Earlier we had rejected "forbid it, and restore a backup instead", because that gives up everything since the backup. A rescue gives up no more than the recovery did.

That let us delete `Succession`, the recovery's token with its files and its kind of access, the gateways that a recovery paused, and three options of the command.

## Who counts

The rule is that most of all servers survive, and that the other voters are no quorum. These details were not in the plan.

| Question | Answer | Why |
|---|---|---|
| Which list of voters? | The committed and the latest membership of each whole replica, each half of a joint one, and the list in the newest copy of the metadata | A majority of the old and new voters taken together is not a quorum of either. And every surviving replica may be one that was dropped long ago. |
| Does a voter count if its folder is its own, and its replica is damaged? | Yes | That folder cannot be running elsewhere, and the replica can be stopped. |
| And if it has no replica? | It counts as a server, and not as a voter. | It may have deleted its replica because the metadata moved. |
| And if its mark is ahead of the data, or notes a rescue? | No | It is a known old copy, or a new cluster may have taken this one's place. |
| When is it checked? | At the start, again after the 35 s wait, and when a later run finishes the recovery | A survivor can die at any time. |
| Most of which servers must save the epoch? | Those from before the takeover | We first counted the present ones. An empty replacement joins as soon as the metadata has a leader, so two survivors of three became two of four, and the run failed after 70 s. Burn seeds 10,000,004 and 10,000,025 showed it. |

The refusal comes only once every silent server is named as lost. Until then the advice is to start them, which loses nothing.

## What it does not close

- **Servers that were left behind can be a majority of what they know.** Two of three that a rescue or an earlier release left behind pass the rule, if the operator names the third as lost. They look exactly like a cluster that has lost one server. After a rescue they have other credentials than the new cluster, so the two never meet.
- A survivor that is an old copy, with no mark to show it, counts. The command's help and the runbook say so.

## Tests

`MinorityTest` has the refusals, compares every file before and after, and starts the old servers again after a rescue.
The code that judges rival histories stays, since clusters that 0.4.0 forked are still met. So its tests stay too. Each now checks that the operator's command is refused, and then makes the fork as 0.4.0 did, through the entry that a rescue uses.
We looked for tests that the refusal had made empty, such as an expected failure that now failed sooner, by listing the cases that met it. None was.

## Cost

- A cluster of two that loses one server, or of three that loses two, needs a new cluster with new credentials on every gateway. That took one command before.
- So do two empty disks of three, and the loss of three of a large cluster's five voters.
- A recovery of the metadata turns every key off until the operator confirms it, where it used to revoke only those that push. With most voters surviving, a revocation can be lost only beside a damaged disk or an old copy, but nothing shows when that is so.
- If 0.4.0 left gateways paused, each is resumed by its own command. Gateways that are added meanwhile no longer start paused.
