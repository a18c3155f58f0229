# One slow server

## The problem

One slow server of five hurt more than a dead one. Its groups had a majority without it, but a commit also waits for every holder of a read lease, and it held them all. It kept its leads, passed `/readyz`, and `status` said `healthy`.

We measured on five real servers in three zones 2 ms apart, with 100,000 sensors, 400 searches and 12 writes a second. Half of the searches came through the Java client, and half through the HAProxy recipe.
The quota stops the process once it has used half of its usual CPU in each 100 ms. Each row is one run, and pairs are Java / plain.

| ms | No-wait p99, before | After | Median registration, before | After |
|---|---|---|---|---|
| No fault | 7.5 / 11 | 4.9 / 6.6 | 53 / 44 | 42 / 32 |
| A quota on one server, for 30 s | 19 / 98 | 7.5 / 10.5 | 264 / 187 | 42 / 32 |
| Fsyncs of 10 to 30 ms on one | 7.0 / 8.3 | 5.3 / 8.5 | 125 / 121 | 41 / 33 |

**The quota misses its target, which is 1.5 times the calm p99.** That run had 1.53 and 1.6 times. The server was listed after about two seconds, and the searches of those seconds are about 1% of a 30 s spell.
So a server now reports every 0.2 s while its stalls grow. We could not show that this helps. In the one run with it the host was overloaded throughout: the calm p99 was 24 ms, and under the quota it was 51 ms, with registrations at 90 ms in place of 55.
In both runs the server was listed once, and taken back once, 12 to 16 s after the quota ended. The calm registration is quicker than before for [another reason](round-trips-of-a-write.md).

## A slow disk needs no verdict

We first meant to find the slow server and take its leases. For a disk that would have been wrong: without leases each of its searches needs a round, and then waits for entries that the disk holds up, so it would have had to give up its searches too.

A lease only needs the holder to *have* each committed entry. If a crash loses the entry, it also ends the lease. So a follower whose last fsync took over 2 ms now says at once how far it has queued the log.
The leader counts that toward the lease, never toward the majority, and sends the next entries without waiting. The message already existed, for [voters that fall behind](bugs/outrun-voter.md), so no version guards it.
That needs no detection, and loses no capacity. In the first run with it, which also moved that server's leads, the median registration took 57 ms in place of 125.

The leader may still believe in entries that a restarted follower has lost. The restart gate covers that, as it does for an old disk: the follower answers nothing until its log reaches the leader's, or it fences that leader.
Quick disks do not send the extra message, since it would double the frames of acknowledgement.

## Finding a starved server

| Signal | Verdict |
|---|---|
| How far a holder lags the majority, as each leader sees it | A distant server looks the same, and must keep its leases, or its site loses its quick searches. It also cannot find a slow leader. Not built. |
| How late the 200 ms ticks run | They lock to a quota's period of 100 ms, and then always seem on time. They are also late behind the loop's own long tasks. Not built. |
| The cgroup's counters | They miss neighbours, collectors and hypervisors. Not built. |
| **A thread that sleeps for 10 ms at the loops' priority, and adds up how late it wakes** | Kept, as `CpuMeter`. Stalls under 10 ms count for nothing, and one stall for at most 0.3 s, so that a single pause condemns nobody. |

The metadata leader compares each server with the median of the others (`Stragglers`), and writes the verdict into the metadata. So a load that slows all of them lists none.
The server then asks for no leases, hands its leads on, fails `/readyz`, and marks its replies. It refuses nothing, since a caller with only its address is better off with a slow answer.

**The worst outcome would be to take a third of a busy cluster's CPU away.** So a server is listed only while the others would use under 80% of their cores with its work, and is taken back past 95%.
That sum does not change when the work moves, so the verdict does not swing. The price is that a slow server in a cluster with no spare CPU is only named.

## Taking it back

A server that has shed its work fits under its quota, and looks well. The first version (2540e551) tried it again with real traffic, after a minute and then four times as long at each relapse, up to 30 minutes.
That had two faults. Each trial slowed two seconds of requests. And a server that had been mended could stay unready for half an hour, where healing is promised in 90 s.

Now a listed server tops its own CPU use up to 1.5 times what it used before, for 3 s in every 10 and at the lowest priority. While the quota lasts, that keeps it listed, and no request is exposed.
Once the quota is gone it is back in 15 s, or a minute after repeated relapses. In the outside check it was listed after 1.1 s, and the cluster was healthy 19 s after the fault.

## What is left

- The first two seconds of a quota are as slow as before, and writes can take 0.6 s in them.
- A slow link is not measured. Only the old rule covers it: a holder that keeps commits waiting for 150 ms gets no lease for 2 s.
- A server with less CPU but no long stalls, as on a slower core, is not listed. The balancer and the clients give it less work.
- Only one server in five is ever spared.
