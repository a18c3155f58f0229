# A spare reads too soon when its sensors are given to another gateway (open)

**How it showed.** A tester found it on real servers, in an attempt to break [standby-reads-too-soon](bug-standby-reads-too-soon.md). The old cluster spent the budgets and stopped. The operator did not run `restore --old-cluster-stopped`,
but gave the spare a new gateway and registered the sensors behind it. All 60 had a fourth contact, some 50 s after their first.

**Cause.** Only resuming a gateway that the restore paused makes the budgets count as spent. A sensor that leaves that gateway keeps the ledger which refilled while the other cluster read it.

**What was tried.** Nothing yet. Its ledger should count as lost when it leaves such a gateway, also by a removal.

**Test.** `SecondClusterTest.shouldCountABudgetAsSpentWhenTheSensorIsGivenToAnotherGateway`, expected to fail.
