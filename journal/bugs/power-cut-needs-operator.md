# A power cut beside a dead or wiped server needs the operator (open for a dead one)

**How it showed.** It is the price of fixing [lost-server-returns](lost-server-returns.md) and [wiped-survivor](wiped-survivor.md). An independent check pointed out that it breaks a promise:
the loss of a minority, with restarts of the others, once needed no operator. After a power cut, no group has a leader while a server that has held the map is on an empty disk, or dead and not removed.
`harbinger servers recover` ends that. Nothing is lost.

A wiped server whose seeds are all gone needs the operator too, for [another reason](wiped-joins-earlier-cluster.md).

**Why it is open.** The same disks and messages follow a forced recovery from that server, and going on then loses acknowledged writes. [The options](../waiting-after-a-power-cut.md) only narrow the wait.

**Test.** `PowerCutTest.shouldGoOnByItselfAfterAPowerCutThatCostsOneDisk` is expected to fail.

**To avoid it,** remove dead servers.

**Outcome.** [Control seats](../control-seats.md) closed it from four servers on, which `ControlSeatsTest` checks. It stays open on three servers.

**Since then.** That let the old cluster serve, so [the wait is back](../waiting-for-holders.md) beside a dead server, at every size. A wiped disk no longer waits at any size if its server has kept its mark, and the test above passes.
`ControlSeatsTest.shouldGoOnByItselfAfterAPowerCutBesideADeadSeat` is now the expected failure.

**Now.** [One holder can be spared](../sparing-one-holder.md) from four servers on, and that test passes. `PowerCutWithoutMarksTest.shouldGoOnByItself` is the expected failure on three.
