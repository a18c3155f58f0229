# A server with a stalled loop goes by old keys

**How it showed.** In [a promise check](../promise-check.md) of five real servers, one refused a new key 1.14 s after its acknowledgement (P69). The manual promises a second, unless a server is cut off.
There was no fault. The cores were 1 to 3% idle, and replicas were moving. That server followed the map, refused the key in 2 ms, and gave complete answers all through that second. It was 1 of the run's 921 tries.

**Cause.** A key's write is acknowledged once the map's majority has it. A server that holds the map hears of changes only from its own replica, and `Gatekeeper` checks keys on other loops, without asking how far behind that is.
So while the replica's loop is held up, the server refuses a new key and **takes a revoked one.** The record does not show what held that replica up; a lack of CPU is likeliest.

| Option | Verdict |
|---|---|
| The acknowledgement waits for every running server, as that of [a kind's change](shard-goes-by-old-map.md) does | One stalled server would delay or fail the revocation of a leaked key, and would still take the key meanwhile. |
| A server takes keys only under a lease from the map's leader | It covers every cause, but a map with no majority would stop every app that has a key. |
| **A server watches its own loops** | It needs no other server, so it cannot mistake a stuck map for a stall. |

**Fix.** Every 100 ms `MapLoopWatch` sends a task from the network loop, through the loop of the map's replica, to the loop of the cached map. If none that was sent in the last 750 ms has got through, keys get a 503.
So does the token in a search. The operator's own routes stay open, since their writes are judged again as they commit, and requests without a key are served as before.

**Test.** `StalledMapFollowerTest` looks every millisecond from one second after the revocation until well after the stall. It has a hung disk too, and a minute without a majority. `GatekeeperTest` has the statuses.

**Cost.** Thirty tiny tasks a second, and one clock reading for each request. After a pause of the whole process of over 0.65 s, the keyed requests that waited through it may get a 503.

**Left.** A server that is cut off goes by what it last heard, as the manual says.

## An independent check

**Keys were refused while nothing was wrong.** One real server held 150,000 sensors, and shared two cores with other programs. An app with a key and an app without one each searched about 30 times a second. During an ordinary `backup`,
4 of the first app's 283 searches got the 503. The second app's all got a 200, the slowest in 40 ms. An import and a flood of large searches caused none. The state loops run at a low priority, so the likely cause is that they were starved.
No key had changed, and a cluster of one has no other server to try.

| Option | Verdict |
|---|---|
| Wait longer before refusing | It breaks the promise of one second. |
| Exempt a map with one voter | Three servers that are all busy would still refuse every key. |
| **While the tasks are late, ask the map's group too** | A confirmed read proves that nothing was missed, and needs no state loop unless there is a change to apply. It is only a second way to pass, so a map with no majority is still no stall. |

`StalledMapFollowerTest` now stalls each server of one, three and five in turn while nothing changes. All three sizes failed before, after about 0.7 s. It also revokes a key during a stall of each of five servers.
The stalled server of `GatekeeperTest` is now cut off as well, since a stall alone no longer gives a 503. Its assertions are unchanged.

**What held.** With two of three real servers killed, all of 122 searches with a key got a 200.

**Left.** A long stall in which the map changes in any way, even one that touches no key, still gives keys a 503 on a server that holds the map.
