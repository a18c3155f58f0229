# Evidence followed a sensor for 18 m

**How it showed.** An independent check of the clients' record found it on real servers, with `lab/bugs/record/sample_survives_steps_out_and_back.py`.
A dock moved 9 m north, spoke, and moved 9 m south twice. What it had said still counted.

**Cause.** Small moves were measured only from where they started.

**Fix.** A shard keeps each place on the way, and measures from all of them. After 16 such places with no reading, the next step counts as a move. Adding up the steps would be simpler, but a position that jitters by a metre would then lose its evidence.
A backup keeps only the start, so steps on both sides of a restore can still be 20 m apart.

**Test.** `ReadingOrderTest.nothingFollowsASensorThatStepsOutAndBackPastItsStart`.
