# The order of a recovery of the metadata

## The problem

In 0.4.0 the best surviving replica took over first, and the other survivors heard of it afterwards. If it died in between, the lost servers could return and elect a leader with those survivors.
Only the [wait for every holder](waiting-for-holders.md) stood in the way, and that wait is what makes a power cut beside one dead server an outage. It cannot go until the recovery is safe without it.

## What was built

The surviving replicas stop durably, then the best takes over, and then the survivors save the new epoch. After a long stop, so many servers must answer that two of any majority are among them. The wait for holders stays beside these.

`RecoveryInPlaceTest` cuts the power of all at six points of a recovery, with two to five voters. It then runs the recovery again, or returns the lost servers while the new leader is away, or returns them beside a survivor on an old copy.
In the second case the operator wrongly tells them to go on, so the wait for holders does not help. With the stop taken out, that case loses an acknowledged write with four and with five voters.
The test's first form wrote only sensors, and passed without the stop: the shards had not been forced yet, so their writes outlived the fork. It now writes to the metadata too.

## Where the plan was wrong

| The plan | What we found | What was built |
|---|---|---|
| A replica is stopped by marking it as superseded. | A recovery that fails half way, with the lost servers then back, leaves a group that has a leader and one replica that can never join it. No command would mend that. | A stopped replica joins again once a leader proves by a confirmed read that it has a quorum without it. It waits 10 s before it asks, or the proof could rest on a replica that is just about to stop. Going back behind the gate unasked is not safe: it could open before the takeover, and serve after it. |
| Every survivor saves the epoch. | One full disk among a thousand servers would stop the recovery. The argument needs only a majority. | All are asked, and most of all servers must have saved it. |
| The count of servers applies after any restart. | After a short restart the lost servers are already excluded, since a recovery waits 35 s. And a lost server that never stopped needs no witness at all, so the count would not stop it. It would only make three servers with one dead wait after each crash. | It applies where the wait for holders does. |
| The count has no exception. | `IdleWitnessesTest` failed: five servers, two of them drained and switched off, needed the operator after a power cut, and had not before. | The count is waived when all of three or more voters answer. Two of them stopped their replicas for any recovery, so one is left beside an old copy. |

## Bugs that the test found

Both were in 0.4.0 too, by reading. Neither was run there.

- **An old copy of the replica that took over went on as if nothing had happened.** With two voters, the lost one rejoined empty, and the copy elected itself in the old generation. The third server's replica was superseded, and told nobody. It could never join again, and the rollback went unnoticed.
  Now a superseded replica names the later generation in its answers, and the takeover tells the other survivors at once. The group then waits for the operator. Our first fix had only the former, and a crash just after the takeover still left the metadata's log behind the servers' caches, where no write could apply.
- **An interrupted recovery reported lost shards that were only empty.** A shard was entered as forced, the run died, and the shard then elected a leader by itself. With no sensors and no first command it looked emptied, and every answer stayed incomplete until `restore --abandon`. The entry now has the shard's generation, which shows that it was never taken over.

One bug was ours. A follower still hears its dead leader for a moment, so a recovery that began at once did not find the metadata stuck at its first look, and failed. It now looks again.

## What is left for the day that a holder may be absent

- With four voters, of which two are lost, the new leader may die before any other server has saved the epoch. If the other surviving voter is then put back from a copy, the gate and the count both pass. Only the wait for the dead leader, as a holder, stops the old cluster.
  A server without a vote would have to store something before the takeover to close that.
- The count takes any answer, also from an empty disk. Today the holders' marks cover that.
- The exception for three voters reads a joint configuration as one list. A swap of one of two voters shows three.

## Cost

- The metadata's replicas restart once more in a recovery. Shards are not stopped first, since the metadata has written the lost servers off by then, and a large shard takes seconds to load.
- After a power cut, a cluster with an odd number of servers needs one more than a bare majority, if one of the metadata's voters is absent or it has only two.
