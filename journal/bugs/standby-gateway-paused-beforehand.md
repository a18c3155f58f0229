# A gateway that was paused before a restore let a spare read too soon

**How it showed.** An independent check found it on real servers, in an attempt to break [standby-reads-too-soon](standby-reads-too-soon.md). The operator had added the gateway to the spare, paused, before the restore.
`gateways resume` then read all 60 sensors, for a fourth time within 58 s.

**Cause.** Only gateways that were written during a restore were noted as shared with another cluster.

**Fix.** A restore also notes those that are paused as it begins.

**Test.** The second case of `SecondClusterTest.shouldCountBudgetsAsSpentWhenTheOperatorResumesTheGatewayByHand` fails without the fix.

**Checked.** On a spare of three real servers, an independent check resumed a gateway that was paused before the restore, and none of its 60 sensors was read, in 3 runs of 3. Giving the sensors of a paused gateway to a new, running one still reads too soon: all 60 had a fourth contact, in 2 runs of 2.

**Cost.** That holds for a cluster's own backup too, so resuming a gateway that was paused through any restore holds back reads for 260 s.
