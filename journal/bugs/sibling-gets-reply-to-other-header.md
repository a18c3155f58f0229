# Rows with one URL and their own headers got each other's values

**Found by.** An independent check of the connectors.

**How it showed.** A header chose the gauge of a logger. The weir, at 2.8 m, was given the 0.4 of the ditch, and rejected.

**Cause.** Replies were shared by the same key as budgets, which leaves out headers and logins.

**Fix.** Rows still share a budget by their URL, and share a reply only if their headers and login are equal.

**Test.** `FieldGatewayTest.aReplyTeachesNoSensorThatWouldAskWithAnotherHeaderOrLogin`.

**Cost.** Rows that differ in a harmless header learn only from their own reads.
