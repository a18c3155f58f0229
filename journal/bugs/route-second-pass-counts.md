# On a route that turns back, sensors were measured to the way back

**How it showed.** An independent check of searches found it (`adb4a9b2:lab/bugs/searches/route_second_pass_counts.py`). Bays on one side of a street got an `along_m` of up to 1,315 m in place of 69 m, and `top` skipped them.

**Cause.** Two passes counted as equally near only within a micrometre. But each is cut into its own chords, which stray up to 2 cm from the line.

**Fix.** Passes tie within 4 cm. Widening the constant alone would be wrong: 300 m from a straight line, the end of the piece before is within 4 cm of the nearest distance for 5 m. So `LineIndex` finds the first piece that ties, and follows that pass on to its own nearest point. That costs a second descent of the tree for each row; it was not timed.

**Test.** `DrawnShapesTest.theFirstPassCountsThoughTheWayBackHasOtherPoints`.
