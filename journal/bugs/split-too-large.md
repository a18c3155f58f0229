# A split that could never finish

**How it showed.** With long or often changed attributes, or 200,000 sensors at one point, the upper half stayed sealed for ever:
`a command of 39369890 bytes is over 33554432`. Its sensors could not be written or read.

**Cause.** The half travelled as one command. Only its live sensors were bounded, and not its bytes, departure records or fences. A crowded
cell went whole into the upper half.

**Fix.** The half travels in pieces: see [the design](../splits-in-pieces.md). A crowd in one cell now stays in the parent when any sensor lies
above it, and is not moved for the sake of a few below. A cut outside the parent's range in the map abandons the child.

**Tests.** `LargeSplitTest`, `SplitOfDeadSlotsTest` and `SplitOverCommandLimitTest` fail with the image in one piece and no tidying of expired
slots. `SplitInPiecesTest` restarts servers half way, and `ShardInspectorTest` has the cuts. Three real servers of aa481e6 were left with a crowd
of 200,000 sealed. Started on this code, they were healthy after 20 s with all 199,956 sensors.

**Cost.** Two commits for each piece, during which writes to the upper half wait. A child's snapshot may be in a new format, 2.

**An independent check** split shards over and over on slow links in 12 seeds, amid writes, kills, pauses and power cuts, and with crowds at up to three points. Nothing broke.
A second ran the two scripts on real servers again, and both splits finished.
