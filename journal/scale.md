# Scaling out

The figures are in [docs/scale.md](../docs/scale.md). This is what the runs taught.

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

What is left is bytes: 5,000 answers of thousands of rows have to leave three small machines. Sharing work on the
coordinator cannot help, since each of hundreds sees only a few of the herd. More read-only replicas of a hot shard would.
We did not run 1,000 machines, because that run is made once and would have failed in the same way.

## Sending a query to its data

In a large cluster almost every answer crossed the network twice. A server that does not hold a query's centre now names
those that do, and the Java client remembers them by place. We did not measure it against the same cluster without it.
With it, 10 servers answer 96% as many queries a core as 3.

## The network filled before the cores did

On `harborline-region` each server used 3.5 of its 8 cores, while the process that carries its network traffic sat at 80% to 95%
of one. Only 32% of the queries were answered whole. Ten servers at 50,000 a second collapsed likewise, at 2 cores each, and
were clean at 25,000. That points at the network, though we did not prove it. Our own fault is the collapse: admission
watches loop lag, which stays low, and the client sends a late query again after a second, which adds bytes. Admission
should also watch unsent bytes, and the client should ration overdue retries as it does hedges. Neither is built.

The region run also met two faults that are fixed: a server halted because a reply to a returning replica was sent from the
wrong thread, and one ran out of file descriptors.

## Runs that we threw away

- Three servers at 15,000 a second showed 158,804 sequence violations. The 20-server cluster was still alive, with the same
  credentials and the same gateway addresses, and was probing the new city. Two clusters must never share a gateway.
- Twice a load process started before the kind models had been uploaded, and stopped. One run had four fifths of its
  traffic, which is the 100-server row; the other had none and was repeated.
- The region's read-back was cut short when its servers were shut down too early.
