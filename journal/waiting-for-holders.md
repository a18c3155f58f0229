# Waiting for the metadata's holders again

## The problem

[Control seats](control-seats.md) let a cluster go on after a power cut beside a dead server. Servers that a recovery has left behind see just that, so they went on too.
An independent check of recovery showed them giving complete answers without later sensors, lowering a `seq`, losing an acknowledged write, and taking a sensor to 31 contacts in 38 minutes. Release 0.2.0 had waited.

## What was built

| Rule | Closes |
|---|---|
| After a long stop, wait for every server that has ever held the metadata. The list is in the metadata group's own entry, so one compare-and-set both lists a server and gives it the metadata. | The survivor is away or wiped. |
| Each server notes the generation beside its credentials. | The survivor, or a founder without seeds, is on an old copy. |
| A process that wakes from a pause of 30 s takes no frames until a serving server, a seat that ran all along, or every holder has answered it. After 5 s it restarts its replicas. | The lost servers were frozen and not stopped. 0.2.0 had this hole too. |

A mark that is current also vouches for a wiped server. So a power cut that costs a data disk needs no operator, now on three servers too.

A wrong guess: that the mark could follow any copy of the metadata. A wiped server then took a copy from the waiting servers, marked it, and vouched for them with their own word. `PowerCutTest` caught that. The mark now follows only metadata that has a leader.

Two more wrong guesses were about pauses: that [only a leader can vouch](bugs/long-pause-beside-dead-server.md) for a woken server, and that [its doubt could live in memory alone](bugs/woken-lost-servers-restart.md).

## Can a power cut beside a dead server stay automatic?

Not together with a recovery from one survivor. Take site A, with four servers and all the gateways, and site B with the fifth server.

| History | What happens | What site A has and hears |
|---|---|---|
| One | B dies. A loses power, and starts again. | Its own disks and gateways, and silence from B |
| Two | A loses power. The operator recovers on B, and writes there. A starts again while the link is down. | The same |

A must do the same in both. If it serves, it breaks promises 2, 4 and 5 in the second. The ways out were reasoned through, and none was built:

| Option | Why not |
|---|---|
| Gateways as witnesses: a recovery saves its generation on most of them, and a restart asks most of them | In the second history no gateway is within B's reach. The recovery must either refuse, when B may hold the last copy of the data, or go on without them, which leaves the table as it is. A survivor that lags may also know other gateways than the rest do, so that the two majorities do not meet. |
| Forbid recovery from a minority, and restore a backup instead | It gives up everything since the backup, and the old cluster would still return beside the new one. |
| Let a dead holder's claim expire | The recovery would have to refuse an older folder, by a wall clock across reboots. |

So the five promises win. `ControlSeatsTest.shouldGoOnByItselfAfterAPowerCutBesideADeadSeat` is expected to fail.

## What is left, and why no fix exists

In each case the old servers have the same files and messages as a cluster that must go on.

| The old servers | Look exactly like | What limits the harm |
|---|---|---|
| Were named as lost while they ran, cut off, or suspended with their monotonic clocks stopped | A majority that has lost one server | The new token, the paused gateways and the [generation](generations.md) |
| Had removed the survivor | Any cluster that has replaced a server | The recovery is void for them, so they [discard nothing](naming-histories.md). |
| Start beside the survivor on an old copy, with no mark | A power cut of all. Every disk within reach is then an old one, which is beyond the fault model. | As in the first row |

`LeftBehindTest.shouldGiveNoOutdatedAnswerFromLostServersThatKeptRunningWhileCutOff` shows the first row, and is expected to fail.

## Containers

The Docker recipe mounts the credentials writable, as the systemd unit does. A Kubernetes secret cannot be written, so the Helm chart has no marks. These options were reasoned through, and none was built:

| Place for the mark | Why not |
|---|---|
| The data volume, beside the folder | It is lost or put back together with the folder. |
| An `emptyDir` or a host path | The first goes with the pod. The second stays behind when the pod moves, and an outdated mark would vouch for the old cluster. |
| A second volume | A StatefulSet's volume claims cannot change, so `helm upgrade` would fail for every existing cluster. |

## Cost

- After a power cut, a dead server that has held the metadata and is not removed costs one `servers recover`. So does a replaced machine, or a lost disk where the credentials are read-only. Nothing is forced, and no budget is spent.
- The same holds after all servers were paused for over 30 s. If two of three were, and the third is dead, the recovery must be forced, as after a power cut.
- The systemd unit lets the server write to its credentials folder again.
