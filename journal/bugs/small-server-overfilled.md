# A small server that joined was filled far past its limit

**How it showed.** Three real servers of 1,400 MB held 260,000 sensors with long attributes, and `status` advised adding servers. One of 512 MB joined. It was given 141% of what it may hold,
and from then on the whole cluster refused new sensors, which it had taken before.

**Cause.** The balancer asked only whether a server was full already. A heartbeat shows a replica once it has arrived, and three travel at once.

**Fix.** Heartbeats give each replica's bytes, and `Headroom` adds up what is planned for each server. A move that only evens out is made if the server will not be full afterwards. A lost copy, a drain or a zone may
still fill a server, but by one replica at most.

**Test.** The two cases of a small server in `HeapGuardTest` fail with only the fix taken out. On the real servers, with 248,000 sensors, the newcomer stopped at 93%.

**Left.** Replicas are still evened out by sensors and not by heap, and none is moved off a server for being full. So new sensors fill the smallest heap first. That was [mended later](../desired-placement.md#heaps).

**Attempts to break it.** An independent check added one to three small servers of random sizes at once, and restarted or paused servers during the moves, on 12 seeds. None ended full.

**Cost.** A few bytes for each replica in a heartbeat.
