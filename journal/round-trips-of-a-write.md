# A registration in five round trips

## The problem

Across three sites 30 ms apart, a registration took 357 ms through the Java client and 287 ms by plain HTTP, on five real servers. These are its round trips, through a server that leads nothing.

| Step | Before | Now | How |
|---|--:|--:|---|
| The client's ticket. A write without one gets it beside the next step. | 2 | 1 | The asking server confirms the issuer while the request travels. |
| Read the id's row | 1 | 0 or 1 | Under a lease, if the server has read that partition in the last 5 s |
| Read the metadata, which must come after the row | 1 | 0 | Under a lease, which is asked for while the row is read |
| Commit the intent | 2 | 2 | |
| Place the sensor in its shard | 2 | 2 | |
| Finish the intent | 2 | 0 | After the reply |

So a write without a ticket takes five. One with a ticket takes five in a steady stream, and six if it is alone. `WritesAcrossSitesTest` counts them in the simulation.
A commit takes two because the request must first reach its leader. A change to a registered sensor takes one more, to read it from its shard. A move also freezes and departs, and waits for its last step.

**On real servers the target is missed by the clock.** Five round trips and the work at one site would be about 175 ms. The median was 207 ms through the Java client and 204 by plain HTTP, in one run.
A leader sent a follower one request at a time, so in a busy shard a new entry first waited for the last one's answer. It now sends up to eight small entries ahead to a follower whose quickest answer in the term took over 8 ms.
In `DistantFollowersTest` every commit then takes one round trip. The next real run had 202 and 198 ms, but does not test this: its leaders had been elected before the links were slowed.
With the links slow from the start, the medians were 196 and 194 ms. That is still about 20 ms more than five round trips and the work, and we have not traced where they go.

On disks whose fsync takes 10 to 30 ms, the early reply took a registration from 245 to 174 ms.

## Why the guarantees hold

**The ticket.** It must be higher than all that were issued before it was asked for. The issuer used to confirm its own lead first. Now the asker's replica does that, in a round that begins after the request did, and must end in the term in which it knew that leader.
Our first design compared the ticket's range with freshly read metadata instead. That keeps tickets in order, but lets a deposed issuer hand out a low one after its successor was elected and before that had reserved a range.
Writes without tickets rely on no such ticket existing. We found that by reading, before it was built. No lease is used here, so the order of writes still rests on no clock.

**The reads.** A lease proves what a round does. The order of the two reads is unchanged, so nothing had to be argued again. Reading both at once would have needed a second look whenever the row was newer than the metadata.

**The last step.** When the reply leaves, the intent is in the directory with all of the sensor's fields, and the sensor is in its shard. Searches find it. Every reader of a row already finishes an open intent first, a listing reads past one, and a forced recovery confirms it.
If the server dies, the partition's leader finishes it within 8 s.

## Only where it pays

Each shortcut has a cost, so a cluster at one site with quick disks seldom uses them.

| Shortcut | Cost | Used when |
|---|---|---|
| Leases on the metadata and the directory | Their commits wait for that server for 5 s, and are held up by 350 ms if it dies. | Its rounds usually take over 8 ms, and the request is for one id |
| Replying before the last step | A request for the same id through another server, in the next two round trips, repeats the handover. One through the same server waits for the step. | The write has taken 25 ms so far |

## Not built

| Option | Why not |
|---|---|
| Send the intent on an unconfirmed row, and let its condition catch a stale one | A refusal that follows such a try must be reported as in doubt, so a plain 412 could become a 503. |
| Hand the whole write to the partition's leader | It saves one round trip of a lone write, for a new service that carries the caller's ticket, token and arrival. |
| Write a block and its sync mark together | [The mark](sync-marks.md) tells damage from a torn write only because it comes after. |

## What the sites found

The first seeds of the burn with distant sites failed at once, in a way that had nothing to do with these changes. The two steps by which a restore takes over from an old cluster each took their own place in the order of writes, unless HTTP had given them one.
With 30 ms between servers, the second always gave way to the first, so the simulated operator never finished (seed 70000005).
