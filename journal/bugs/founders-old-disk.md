# A founder's old disk starts a second cluster (narrowed)

**How it showed.** An independent check of [the blank replica's fix](blank-learner-claims-loss.md) grew a cluster from one server, stopped the founder, and put back
a copy of its folder from when it was alone. That is one old disk, which the guarantees allow. The founder then gave complete answers without a later sensor,
and acknowledged writes that the others never saw. Its `status` showed no problem.

| Where | The founder's stop | Its seeds | Result |
|---|---|---|---|
| Simulation, three and five servers | 40 s | Itself | Two clusters, still so after 80 s with a whole network |
| The same, but all lose power | 40 s | Itself | No write went missing in 80 s. On five servers the founder led a map of its own, and the cluster did not settle. |
| Three real servers, once | 3 s | Itself | It held. |
| The same cluster, next | 3 s | All three | Two clusters after 25 s |
| Another real cluster, once each | 40 s, then 15 s | Itself, then all three | It held both times. |

**Likely cause, not traced.** The copy says that the founder is the only voter and the only server, so its restart gate has nobody to ask.
Whether it rejoins then seems to depend on who reaches it first.

**Options, none tried.** The founder could ask its seeds before it leads alone, which does not help if it is its own only seed. A mark beside the credentials could
record that the cluster has grown. And a server could stop serving when a member with a later membership contacts it.

**Fix.** The cause was as guessed. A server whose map names no other now listens for 3 s before it leads. Its seeds are greeted in that time, and the map's leader now calls every silent server once a second.
Anyone who is heard becomes a witness, and tells it that its membership is out of date. A cluster of one pays for that with 3 s at each restart.
`LoneStartTest` covers three and five servers, stops of 0 to 40 s, and a power cut of all. The first case of `FoundersOldDiskTest` now passes.

**Still open.** If no other server is running and reachable in those 3 s, the founder goes on alone. Its files and messages are then those of a real cluster of one.
It stops as soon as it hears from a server that holds the map and that its own map has never had (`LoneStart`). It then sets its folder aside and joins empty, so what it acknowledged meanwhile is only in its `written-off-*` files.
Halting would not do, since a restart would bring its diverged logs into the real groups.
Waiting for silent seeds would help a founder that has some, but would bring back [the lone server that waits for an unused seed](unused-seeds-strand-the-map.md). The second case of `FoundersOldDiskTest` is expected to fail.
To avoid it, delete copies of the folder from before the cluster grew.

**Narrowed again.** Only something outside the folder can know that the cluster grew. Two such things are now used.

| Outside the folder | Rule |
|---|---|
| The command line | After a reboot or a long stop, a lone server waits for any seed that its folder does not know. The manual already asks for seeds on every server of a grown cluster. The fear of the unused seed is smaller than it was: `create` refuses a silent seed, and `status` now names the seed and the way on. |
| Clients and gateways | The cluster's [generation](../generations.md) rises when its second server joins, so those who knew the grown cluster refuse the lone founder's answers, acknowledgements and reads. |

We rejected three more. Making every lone server wait after a reboot would cost each small site an operator's step. Refusing a second server until the founder has seeds would break the documented way to grow.
Noticing a copy by its inode misses snapshots, and stops a folder that was only moved. None of them helps if the whole machine is put back, with its command line.

What remains is a founder with no seeds, no other server within reach, and a caller who never saw the others. That is the same in every respect as a real cluster of one, so it is a limit. Its expected failure stays.

**Closed, but for a whole machine.** A founder now grows only with seeds on its command line, and notes the growth beside its credentials. Either makes its old copy wait. [Naming histories](../naming-histories.md) has the design, and the proof for what is left.

**Closed for read-only credentials too.** A grown founder could still lose its seeds, and then only the mark stopped its old folder. It now refuses to run without them: see [Seeds for good](../seeds-for-good.md). Only the whole machine is left.
