# Asking a near server

## The problem

Across three sites 30 ms apart, the median search took 32 ms, although a server beside the app held every shard and would have taken 2. The Java client took the least busy holder, and the HAProxy recipe the one with the fewest connections.
A write to a server that then went dark also waited for it, once for 14 s.

## How the client knows what is near

Only the last option was built.

| Option | Verdict |
|---|---|
| The app names its zone | One more setting that is wrong by default. Zones of one site should also share the load. |
| Ping every server, and go by that | It triples the requests of an app that searches once a minute, and opens connections to hundreds of servers. |
| The mean time of replies | Searches that wait for sensors take hundreds of milliseconds, which hides 30. |
| **The least time of recent replies, with pings only to servers that are passed over** | No reply is quicker than the network, so any kind will do. A cluster at one site sees no new request. |

A server is far if it is over 10 ms behind the nearest holder. Two things had to change with it:

- The test for a crowded holder compared it with the mean over all servers. The one near server of five then counted as crowded at five open searches, which a few waiting ones reach. The mean is now over the near ones.
- If all apps are at one site, its servers may be too few. They then look far once their queues pass the distance, and any 429 spreads the load for 5 s.

## Writes

A write with a ticket leaves a server that has been silent for a second, just as after a broken connection. We did not use the 60 ms after which searches leave, since a collector's pause would then send a bulk call twice.
A write without a ticket, such as a split, still waits.

## The JavaScript client

It keeps to the last server that answered, so after a failover it stayed at a far site. Its list has the nearest servers first. So while it is away from the first, it times a health check to the server in use, and to the earlier ones if that took over 10 ms.
It goes back to the first that is 10 ms nearer. The looks are 2 s apart at first, and double up to a minute, since a server that passes a health check may still fail searches.
Our first version never got home in its test: a search that was still under way at the far server ended later, and took the client back there.

## Results

On five real servers at three sites 30 ms apart, the median search through the Java client takes 1.7 ms, where it took 32. That is one run. [Writes](round-trips-of-a-write.md) have their own page.
