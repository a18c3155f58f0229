# Fencing off the old cluster

## The problem

[Control seats](control-seats.md) let a cluster heal beside a dead server. The price was that servers which a recovery from a minority had left behind could start again, take the survivor for dead, and serve their old data.
Seed 4 of `RandomDisastersTest` showed complete answers that lacked sensors, and a `seq` that fell. The new token protected only writers, and the pause of the gateways only until the operator ended it. The test had been loosened to pass.

The old servers cannot find out. What they see is exactly a power cut beside one dead server, after which they must go on. So the knowledge has to be in those who talk to both.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A new random cluster id | It tells two clusters apart, but not which is current. A client that pins the first id stays with the old cluster, and one that follows a change goes back to it. The new id would need a list of its ancestors, which a survivor on an old disk does not have. |
| The gateway tells the old cluster, which then stops | This would also protect plain HTTP clients. But one faulty or hostile gateway could then stop a healthy cluster, unless generations were signed. |
| The client sends what it has seen, and the server refuses | It needs a request header, which costs browsers a preflight. The client must read the reply's header anyway. |
| Count only recoveries from a minority | It needs a stored field. And a server that is named as lost in a local recovery, but is only cut off, can serve its shards' old data too. |
| **The id with a rising number, which clients and gateways use as a fencing token** | Built. The pair is the new cluster's name, and it contains the old one's. |

The number is twice the recovery epoch, plus one if the cluster has ever had a second server. That last bit covers [the founder's old disk](bugs/founders-old-disk.md) with the same mechanism. Both parts were in the metadata already, so no format changed.

## Details that mattered

- The generation is taken before a request is served. A server can be written off and rejoin while it still holds an answer from its old data.
- A server of the current cluster may be a moment late in hearing of a recovery. Its reply is refused too, and the client asks another. A write may have been saved there, so it counts as in doubt, and is repeated with its ticket.
- Refusals state it too. At first only the routes' handlers did. The old cluster's 401 for the new token was then final, and a pusher whose key the new cluster had revoked learnt nothing from it.
- A paused gateway still gets requests for its status. So it learns of the new cluster as soon as a forced shard has a leader, long before the operator resumes it.
- A gateway does not answer the old cluster at all. That one then calls it silent and charges nothing, and cannot mark a sensor's report as saved.

## Tests

`RandomDisastersTest` has its form of 0.2.0 again. The operator says at once that the old cluster has stopped, writers keep their token, and one judge holds every answer to one history.
The only difference is that its traffic goes through the clients' fence. Its six seeds passed as first written. But seed 4 has since shifted, and passes with the fence taken out too. So the directed tests are the evidence, and each fails without the fence. `SuccessionTest` has the gateways, and `GenerationsTest` and `client.test.js` have the clients.

## What is left

- A client or gateway that has seen only the old cluster takes it for the real one. Each command is such a client, and is protected only by the new token. Three expected failures in `ReturningLostServerTest` and `WipedSurvivorTest` show that.
- A gateway stores nothing, so a restart opens it to the old cluster until the new one calls, within 10 s if that is running.
- A recovery that is forced on the old cluster later gets the higher number, and wins. So does one whose clock was far ahead.
- A restore into a new cluster has another id, and fences nothing.
