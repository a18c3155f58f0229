# A spare read too soon when its sensors were given to another gateway

**How it showed.** An independent check found it on real servers, in an attempt to break [standby-reads-too-soon](standby-reads-too-soon.md). The old cluster spent the budgets and stopped. The operator did not run `restore --old-cluster-stopped`,
but gave the spare a new gateway and registered the sensors behind it. All 60 had a fourth contact, some 50 s after their first.

**Cause.** Only resuming a gateway that the restore paused made the budgets count as spent. A sensor that left that gateway kept the ledger which refilled while the other cluster read it.

**Fix.** A write that takes a sensor away from such a gateway says so in its intent. The shard that places it then counts its budget as spent, and a removal leaves a tombstone whose ledger is lost.

Reading the code showed a twin: the operator moves the sensors ahead of time to a new gateway that is paused, and their ledgers refill there. That gateway now counts as shared too, so resuming it spends the budgets.

**What it cannot know.** A sensor behind a running gateway is this cluster's to read. If it is held back some other way while the old cluster serves, as by pausing the sensor or leaving the gateway switched off,
its ledger refills. `restore --old-cluster-stopped` is the way to say when the old cluster stopped.

**Test.** `SecondClusterTest.shouldCountABudgetAsSpentWhenTheSensorIsGivenToAnotherGateway`. All five cases fail without the fix: a change in place, a move, a removal, and two with the paused gateway.

The check's script, run again once on real servers, gave no contact.

**Checked.** An independent check restored 120 sensors into a real spare of one server, waited until its ledgers had a read, and handed them over in 12 ways. Among them were a new gateway, a move, a new kind, removal early or late, and a paused gateway in between.
The spare contacted none in the 40 s that followed, in one run, which included a kill and a restart.

**Cost.** Such a sensor is not read for 260 s, or 650 s with `reports`. That holds too when it leaves a gateway that was paused through a restore of the cluster's own backup. A field in a registration, which older logs lack.
