# A handover beside a silent member stalled reads

**How it showed.** An independent check traced a part of P29 to it: reads stalled for about 450 ms when the lead was moved on purpose while a third member was silent. That is over a search's patience. In the simulation the heir's reads then failed.

**Cause.** A new leader takes every member for the holder of a lease until it answers, or 350 ms have passed, and its term begins only then. The balancer moves leaders soon after a server falls silent.

**Fix.** A leader puts off a handover that it is asked for while any member has been silent for over two ticks. It drops such a member after 5 s. One that stops, or cannot store, hands over as before.

**Test.** `LeaseTest.aHandoverThatIsAskedForBesideASilentMemberHoldsUpNoRead` failed without the fix.

**Checked.** An independent check ran the first script again on five real servers, and in 9 pauses none of 2,413 pages was incomplete. In one, a lead was still seen to pass between live servers 3.9 s into the pause, for a reason that was not traced. That is weak evidence, since the script had shown the stall in only 1 round of 33.

**Cost.** Leaders are evened out up to 5 s later. A member that fell silent within the last 0.6 s still stalls a handover.
