# A split's child that could not be placed kept its parent sealed

**Found by** an independent reading of the controller, and then shown in a seeded test.

**How it showed.** A split is cut short after its parent was sealed, and the child is to move to a server that has just died. Writes to the sealed part were still waiting 15 s later.

**Cause.** The controller finished a split only once the child was on its wanted servers. A silent server held that up until it counted as down.

**Fix.** If the child's move cannot begin, or fails, the split is finished where the child is. The move follows like any other.

**Cost.** Such a child is then copied with its sensors, where it would have moved empty.

**Test.** `SealedParentTest`. It enters the half-finished split by hand, since a new controller, or a child without a leader, finishes the split anyway.
