# A founder's old disk starts a second cluster (open)

**How it showed.** An independent check of [the blank replica's fix](bug-blank-learner-claims-loss.md) grew a cluster from one server, stopped the founder, and put back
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

**Test.** `FoundersOldDiskTest` is expected to fail.
