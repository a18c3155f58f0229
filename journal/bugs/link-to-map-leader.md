# One broken link to the map's leader stopped a repair

**How it showed.** Of 40 servers, only the link between the map's leader and a shard's leader was cut. `status` called that shard leaderless and advised a recovery, and a dead follower's copy was never rebuilt.

**Cause.** Past 32 servers `status` takes the word of the map's leader. And the controller leaves a group alone unless it hears its leader, so the server that it had marked as down went on leading.

**Fix.** A server that finds itself marked as down hands its groups to voters that are not, and is then emptied as a dead one is. A caller of a survey asks up to 32 holders of replicas that the leader could not reach.

**Test.** `LinkToMapLeaderTest` failed 2 of 2 before, and its second case still did with only the handover left out.

**Checked.** An independent check broke the first fix by cutting only the direction *from* the map's leader: heartbeats still arrived, so the server never counted as down, and no request reached it. Heartbeats are now answered, and a server whose last five
were not sends pings in their place until one is. `OneWayLinkTest` fails without that.

**Cost.** In a large cluster `status` takes up to 1.8 s longer while a holder of replicas is silent. Each heartbeat gets an empty reply.
