# A grown cluster keeps its seeds

## The problem

[A founder's old folder](bugs/founders-old-disk.md) is stopped by the seeds on its command line, or by the mark beside its credentials. But nothing kept the seeds there.
With read-only credentials, as under Helm, a founder without them served its old data and took writes that were later set aside. It could get there in three ways:

1. The operator took the seeds away after the growth, or an earlier release had grown the cluster without any.
2. The founder waited with seeds, a newcomer took the cluster's id, and the founder was started again without seeds. The newcomer then entered itself in the metadata, since only the taking of the id was guarded.
3. The founder crashed just after it had entered a newcomer, and was started without seeds.

## The rule

**No server runs without seeds while its metadata lists another, and none that has no seeds lets another in.** Then the last command line of a grown founder has seeds, and any copy of its folder waits.

- The start is refused by the stored copy of the metadata, with the `--seed` to add.
- The log can be ahead of that copy, so the process also ends when a later copy lists another server. We first only saved the copy at once when it gained a second server. `GrowthStepTest` cut the power between the log's write and that save, and failed.
- A server that is alone and has no seeds takes no requests from other servers. That closes the second way, without stopping the founder.
- A lone voter takes the operator's word only when every server that it lists answers or was written off.

A server that has just set its folder aside is exempt until its next start. Otherwise a whole machine that was put back would end, where today it heals itself.

## The design that we did not build

The plan was a random *growth id*, drawn at the operator's word and saved in the metadata and the `server` file before any newcomer is admitted. A folder without one would be *single*, and would set itself aside at any frame with its cluster's id. We reasoned it through, and ran none of it.

| Part | Why not |
|---|---|
| Any frame proves that a single folder is an old copy | 0.4.0 gives its id to newcomers while it still waits. If such a folder is upgraded, an empty server's frame would make it set aside the only data. Today's proof, a fork that was drawn at the second voter, shows that the sender's cluster has the data. |
| The id tells a regrown copy from the real cluster | Only for a copy from before the word. One from between the word and the first newcomer has the real id, so if it is told to go on, two clusters share that id. The fork is drawn later, and so differs. |
| The step cannot be undone | A cluster that is back to one server, or whose growth was called off, would need its operator after every restart. That word would end up in a boot script. |
| It is refused until an upgrade is finalized | Without a new stored field there is nothing to refuse. |

So this adds no field and no cluster version. If the lists of forks are ever replaced by one id, that id must be drawn again at each word to a lone voter, or as late as the fork is.

## Cost

- A server of a larger cluster that has no seed but itself no longer starts. The operator must add seeds before upgrading.
- If a newcomer dies for good between entering the metadata and getting its vote, and the founder restarts, a plain `servers recover` is refused, and the newcomer must be started or named as lost.
- The founder's whole machine, put back with its old command line, [stays open](naming-histories.md#what-is-left-and-why-no-fix-exists).

## Tests

`GrowthStepTest` stops the growth at eight points, with no marks. At each it copies the founder and puts the copy back later, cuts the power, or takes the seeds away.
The copies and the power cuts passed before this change too, since they keep their seeds.
In the burn, half of the wide seeds' founders lose their seeds. They are now refused, and get the seeds that the message names.
