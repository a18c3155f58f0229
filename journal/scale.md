# Scaling out

The figures are in [the results](../docs/results/scale.md#scale). This is what the runs taught.

## A herd killed a shard

The first run on 100 one-core servers lost all three replicas of one bike-dock shard to `OutOfMemoryError`, at 2 GB of
heap for 12,000 sensors. A herd of 5,000 queries in 2 s reached them from 100 coordinators. We had guessed that admission at
the HTTP front was enough, but no coordinator was busy. Three things added up:

1. Requests from other servers had no bound, and each became a reply of thousands of rows waiting on the loop.
2. A slow replica made every coordinator hedge, which tripled the load.
3. A query that waited for sensors fetched all its rows again in every round.

Now requests wait in a bounded `Backlog` and replies are made only in short turns; a hedge is refused once that backlog is
20 ms long; a part that wants reads carries no rows; and the bytes waiting on all of a server's connections have one bound.
The same run then lost no server, but still failed 2,038 of 224,149 queries and answered 1,265 in part.

We guessed that what was left was bytes, and that only more replicas of a hot shard would help. A closer look, on 40 one-core
servers with shards of 2,500, said otherwise:

- The busiest replicas had sent 110 to 280 MB in six bursts, but had handled some 400,000 packets each.
- The JIT compiler had taken 40% to 46% of each server's CPU. The same herds left 256 of 57,250 queries short of whole on
  cold servers, and 62 on warm ones.
- A replica that was 40 ms late was hedged, so under a herd a part could be asked of all three. `ServerHealth` now excuses a server that is
  slow but answering.
- The client sent a herd to the three holders, who then had to send every answer as well as make its parts. It now overflows to
  the servers that follow them in its list.
- The balancer made 365 moves among 86 groups in nine minutes, since load was averaged over 30 s. It is now two minutes. That
  helped less than we hoped: the 100-server run made 337 moves among 179 groups in seven, the first spreading included.

With all of these and a lower priority for the compiler, 100 servers answered all but 39 of 164,157 whole. We did not measure the changes apart,
and the earlier run had larger shards and twice the traffic. Read-only replicas were not built.

## Sending a query to its data

In a large cluster almost every answer crossed the network twice. A server that does not hold a query's centre now names
those that do, and the Java client remembers them by place. We did not measure it against the same cluster without it.
With it, 10 servers answer 96% as many queries a core as 3.

## The network filled before the cores did

On `harborline-region` each server used 3.5 of its 8 cores, while the process that carries its network traffic sat at 80% to 95%
of one. Only 32% of the queries were answered whole. Ten servers at 50,000 a second collapsed likewise, at 2 cores each, and
were clean at 25,000. That points at the network, though we did not prove it. Our own fault is the collapse: admission
watches loop lag, which stays low, and the client sends a late query again after a second, which adds bytes. [overload.md](overload.md) has the cure.

The region run also met two faults that are fixed: a server halted because a reply to a returning replica was sent from the
wrong thread, and one ran out of file descriptors.

## A thousand machines, and no verdict

The cluster formed, loaded, and ran the scenario's eight minutes and its read-back. We lost the result through our own planning.
The machines came from a fixed allowance of core-hours. Copying the program to the 400 gateways took 90 s where we had allowed 30, so the
first start missed its origin and had to be repeated. We had never timed `check` on 650 MB of logs: it was about half way after
100 s when the allowance ran out, and the logs were too large to bring back. Next time, time the check at full size first, and keep the machine that
gathers the logs apart from the rest. The faults also came 15 s before the scenario's times, and their victims were chosen before the start.

The run did show one thing that 100 servers had hidden. Nearly every server was sending to the same 10 to 20, which
could not keep up. We see two causes in the code, though without the logs we cannot prove either:

1. Thirty city-wide counts a second went to servers in turn, and each asked all of some 120 air shards. Sharing a count for half a
   second does nothing when a server sees one every 20 s.
2. A client that did not yet know a place's holders asked any server, so a hot shard soon had 563 coordinators, each with a TLS handshake.

Now queries with no area are pointed at three servers, and in a large cluster a new place picks its server from the client's
list. Neither change has run on many machines, and our one local test showed no gain. Forty servers on one machine, at 400 queries a second
for 40 s, went from 3,468 open sockets to 5,536 at `2dc4b94`, and from 3,416 to 5,736 with the changes. In the second run their compilers took
most of the cores, so the client often found a server silent and went elsewhere; 26 of 8,181 answers were incomplete, against none. With
heaps of 220 MB, under half of what the manual asks, `2dc4b94` answered all whole on G1, and the later commit only 40% on Shenandoah.

## Runs that we threw away

- One run showed 45 verified rows that lasted up to 5,006 ms. The load's clock was 42 to 69 ms ahead of the gateways'. With the clocks
  set within 3 ms, the same cluster showed none.
- Three servers at 15,000 a second showed 158,804 sequence violations. The 20-server cluster was still alive, with the same
  credentials and the same gateway addresses, and was probing the new city. Two clusters must never share a gateway.
- Twice a load process started before the kind models had been uploaded, and stopped. One run had four fifths of its
  traffic, which is the 100-server row; the other had none and was repeated.
- The region's read-back was cut short when its servers were shut down too early.

# Preparing a second try

## Where the minutes of a large run go

A thousand machines cost 17 core-hours a minute, so each step was timed first. Building the city takes a JVM 10 s, nearly all of it
reading traces. The script did that on every field just to compress a log, read two million sensors back from one process, and fetched
from 400 fields in turn. Training the kinds' models (84 s on two cores) began only after the registration. All four now overlap or are shared out.

The check was timed on made-up logs of the whole of `harborline-spread`: 3.7 million contacts, 1.5 million queries, 400 fields and 16 loads.
A load reduces its own in 9 to 22 s, and the last step takes 17 s on two cores. The logs shrink only from 845 to 149 MB, since every
reading shown must still meet the contact log somewhere. Sending each row to its sensor's field instead would leave a few kB to gather, at the
price of a connection from every load to every field. We did not build it, as the last step is not what takes the time.

One lost machine used to cost the verdict: the script waited half an hour for it, and a lost field's readings would all have counted as
invented. The run now names what is missing, and checks the rest.

## Nothing asks every server

Status, the overview and the quality estimates each called every server from whichever one took the request. Behind a load balancer that
ends in a connection between every pair.

| Option | Why, or why not |
|---|---|
| Answer from the heartbeats that the map's leader has | Free, but up to 3 s old, and a diagnosis needs reports from after its map. It has no contact totals either. |
| A tree of servers | Worth it at ten times the size. Every inner server's death is a new case. |
| **The map's leader asks for all, in shared rounds** | It has a link to every server already. A caller joins the next round, so no reply is stale. |

Up to 32 servers each still asks for itself, as it does when the leader is silent, and a forced recovery never takes another's word.

## Handshakes

They already had a thread of their own, in order of arrival. But a handshake has two costly steps, so a crowd's first steps all came before
any second one, and a crowd that needs over 10 s for those would time out with no connection made, and come again. A limit on handshakes under way was the
obvious cure, but then a few peers that connect and say nothing hold every slot. Running the oldest connection's step first needs no slots. This is reasoned, and tested on a model; no real
run has had a crowd that large.

## The map's index

Changes travelled as differences, but each one rebuilt every index of the groups. In a simulation of 560 servers that was 30% of all work, in steady
traffic. The groups are now patched. Each change still copies two maps; a persistent map would end that, for a new library and slower look-ups.

## The herd again

The rehearsal, on one-core servers, broke no promise and failed all the same: 92% were answered whole outside faults. Every refusal was in the
herd, 5,000 listings of a few thousand docks in 2 s. Two changes, each right by itself, had met. A query now went whole to the three holders of its middle, which
drained about 1,000 a second, and a line that stood for 0.75 s counted as an overload. Five herds in 100 s, one run each:

| Servers | Change | Failed, of 55,000 | p99 of queries that may wait |
|---|---|--:|--:|
| 22 | None, in binary | 18,027 | 1.9 s |
| 15 | A burst may wait 3 s; packed answers | 619 | 3.4 s |
| 15 | That, and the front gathers a listing that spans copysets by itself | 3,742 | 3.2 s |
| 15 | The second row, and the client never overflows past the holders | 0 | 1.0 s |

We had guessed that the third would win, since it is what the first release did. Parts cost a holder as much as whole answers do, and the fronts were cold.
The overflow had been the first release's cure. With relaying it saves a holder only the encoding, and costs it a TLS record of bulkier rows. The client now takes the
least busy holder, and overflows only for JSON or gzip, which we did not measure. In the second and third rows every failure was in the first herd, on cold code.

## The curve, and the region

We could get no more than about 150 machines, 37 of them with four cores. So the curve to 48 servers is on one core each, and the region stayed at 20 servers.
Each step lasted 10 to 20 s and ran once. A cell is the rate offered and the share answered whole.

| Servers | Java client | Plain HTTP |
|---|---|---|
| 3 of four cores, 2 million sensors | 9,000: 100%; 12,000: 89%; 24,000: 39% | 6,000: 100%; 9,000: 98%; 16,500: 73% |
| 6 | 18,000: 100%; 24,000: 92%; 48,000: 64% | 12,000: 100%; 18,000: 79%; 33,000: 58% |
| 12 | 36,000: 96.7%; 48,000: 78%; 96,000: 60% | 24,000: 97.7%; 36,000: 79%; 66,000: 47% |
| 3 of one core, 200,000 sensors | 780: 100% | 450: 100% |
| 12 | 720: 100%; 1,080: 99.8%; 1,560: 99.6% | 900: 100% |
| 24 | 2,160: 100%; 3,120: 99.1% | 1,200: 100%; 1,800: 96.6% |
| 48 | 4,320: 100%; 6,240: 94.7% | 1,440: 99.6%; 2,400: 100%; 3,600: 98.9% |
| 20 of four cores, 20 million sensors | 40,000: 100%; 50,000: 99.94%; 65,000: 97%; 100,000: 77% | 15,000: 99.8%; 25,000: 98%; 50,000: 73% |

- **Packets set the limit.** A region server sent and took 18,500 packets a second, and the tunnel that carries them used 1.4 of its 4 cores. The servers got at most about
  half of their machines. Their profile is flat, so the next gain is fewer packets: answers to one client, and messages to one peer, that share a write.
  The first release was seen at 110,000 a second on 12 such servers, on another day. We did not run it beside this one, so we cannot say how much of the gap is the machines.
- **The busiest server caps a large cluster.** With 48 servers the mean machine was 57% busy while one was at 100%. A place has three holders however many servers
  there are, and the balancer takes machines to be equally fast, which these are not. That is the case for read-only replicas. They are not built.
- **Growth is not free.** In the stages that added servers, and the next ones that first sent to them, 94% to 100% were whole. A new server gets replicas and queries at once, and its compiler
  needs about a minute of CPU that it gets only when queries leave some. Holding replicas back would not warm it; only queries do. A rehearsal of made-up queries at start-up is what we would try next.
- **The balancer moves too much:** 298 moves among 97 groups from 3 to 12 servers, 764 from 3 to 48, and 645 among the region's 826, its first spreading and faults included.
- **Leaders.** Under first traffic `status` showed up to 4 of the region's 826 groups without a leader, and twice a server was too slow to answer it at all. A leader that is being handed over looks
  the same, and we did not tell the two apart.
- **A paused server cost the region 11,531 queries,** against none for a kill or a cut. We did not trace them; nearly every failure of that run was a refusal for overload.

Our first curve on one-core servers began at 300 queries a second for each, with 400,000 sensors, and was overloaded throughout: 16% to 92% whole. The machines were at 100% from the start, which probably left the
compiler too little to get them out of it. It broke no promise, and its whole answers still grew with the servers, from about 480 a second on 3 to 8,400 on 48. It also showed that a server that
joins was marked as down until its first heartbeat, which is mended.

## A verdict on 150 machines

`harborline-spread` ran unchanged, on 5afd523, and passed; [the results](../docs/results/scale.md#scale) have it. Three things make it easier than the run we wanted. It had 90 servers and not 560. They sat three
to a four-core machine, so a hot one could borrow cores, and a fault hit a process and not its machine. And its two minutes of warm-up are not counted, in which one load of seven had 1,185 searches fail.
The six herds lost nothing. One `status` in the whole run showed a group without a leader. The balancer made 685 moves. The loads' and fields' logs came to 70 MB, reduced.

For the number of servers we have only a simulation, from before relaying and leases: 560 servers and 400 gateways, the scenario's events, 300,000 sensors in shards of 375, and 1,000 queries a second.
It broke no promise, and of 511,101 queries none failed and 39 were incomplete, all within a second of the pause or the cut. The whole city on 560 simulated servers needs 14 GB and well over an hour, and we stopped it unfinished.

## At ten times the size

This is reasoned from the design, for 10,000 machines or 200 million sensors.

| What | Why it would break |
|---|---|
| Hot places, first | The most asked place draws over a tenth of all queries, and has three servers for each kind. |
| The map's leader | It holds a connection from every server and one to each, takes a heartbeat a second from all, and plans on one thread. An endpoint accepts 4,096 connections. |
| A change to the map | Every server copies an index of all groups for it. Polls are paced, so at 5,600 servers a change takes over 2 s to spread. |
| `status` | It lists every group, and allows 10 ms a server for a silent one: about a minute. |
| The directory | Its partitions are fixed at creation, and each one's leader comes to know every shard's. |
| A count or listing with no area | It asks every shard of its kind. |
| The check | Its last step holds every contact on one machine: 49 s for the region's 20 million. |
