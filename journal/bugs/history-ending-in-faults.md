# A history that ended in fault codes made its gauge sure

**How it showed.** An independent check of the connectors imported a history whose last ten rows were -9999. The gauge was a predicted match by the value before them, where the same rows as pushes left it unchecked.

**Cause.** The import told the cluster of a last row that was a closure, and of no other that gave no value.

**Fix.** It pushes `unknown` at the time of such a row.

**Test.** `ClosedHistoryTest.oneWhoseLastRowGivesNoValueIsInDoubt`.
