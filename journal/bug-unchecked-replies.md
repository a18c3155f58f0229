# The clients trusted damaged and endless replies

**How it showed.** Of 90,000 damaged copies of a JSON answer, the Java client read 145 as complete with fewer rows. A reply of 300 MB took 1 GB in the JavaScript client.

**Cause.** JSON has no checksum, and neither client compared rows with counts. The JavaScript client read any length.

**Fix.** Both refuse a complete answer of one page with fewer rows than it counts, and ask another server. The Java reader also refuses rows that have run together, and a missing list. The JavaScript client stops at 64 MB, as the Java one does. A page among several states no count of its own, so only its structure is checked.

**What failed first.** A test of the map page scripted an answer with fewer rows than counts. It now states its own counts.

**Test.** `DamagedJsonTest` cuts and changes every stretch of an answer. `client.test.js` has the two new faults.

**Attempts to break it.** None yet.

**Cost.** None.
