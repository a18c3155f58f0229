# Whoever has met only a rival history goes with it (open)

**Found** while [naming histories](../naming-histories.md). Each case has a test in `RivalHistoriesTest` that is expected to fail.

**An empty server** whose only running seed went on from a void recovery follows it. It hears exactly what it would after a valid recovery whose lost servers are gone, and then it must join. So no rule of its own can tell.

**Clients and gateways** that saw the rival's higher generation refuse the real cluster until they restart. The real cluster could raise its epoch past that of a recovery which it knows to be void. We thought that through, and did not build it.
The refusal is what keeps two promises here: the rival may have spent those gateways' budgets, and has shown those clients a higher `seq`. So the real cluster would also have to pause its gateways for an hour and raise its numbers, as in a forced recovery.
Doing that unasked would let whoever has a replaced token stop all reads. A command for the operator could do it safely, but would be a new feature.
