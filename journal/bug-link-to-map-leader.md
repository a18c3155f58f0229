# One broken link to the map's leader stopped a repair

**How it showed.** Of 40 servers, only the link between the map's leader and a shard's leader was cut. `status` called that shard leaderless and advised a recovery, and a dead follower's copy was never rebuilt.

**Cause.** Past 32 servers `status` takes the word of the map's leader. And the controller leaves a group alone unless it hears its leader, so the server that it had marked as down went on leading.

**Fix.** A server that finds itself marked as down hands its groups to voters that are not, and is then emptied as a dead one is. A caller of a survey asks up to 32 holders of replicas that the leader could not reach.

**Test.** `LinkToMapLeaderTest` failed 2 of 2 before, and its second case still did with only the handover left out.

**Cost.** In a large cluster `status` takes up to 1.8 s longer while a holder of replicas is silent.
