# The clients trusted damaged and endless replies

**How it showed.** Of 90,000 damaged copies of a JSON answer, the Java client read 145 as complete with fewer rows. A reply of 300 MB took 1 GB in the JavaScript client.

**Cause.** JSON has no checksum, and neither client compared rows with counts. The JavaScript client read any length.

**Fix.** Both refuse a complete answer of one page with fewer rows than it counts, and ask another server. The Java reader also refuses rows that have run together, and a missing list. The JavaScript client stops at 64 MB, as the Java one does.

**What failed first.** A test of the map page scripted an answer with fewer rows than counts. It now states its own counts.

**Test.** `DamagedJsonTest` cuts and changes every stretch of an answer. `client.test.js` has the two new faults.

**Attempts to break it.** An independent check cut replies, took stretches out of them, and replaced them, in a proxy before a real cluster. The packed and binary forms always failed cleanly. In JSON, both clients took a later page that had lost rows or its `next` for whole. One page of several now states `page_rows`, before `complete`, and both hold it to that; `DamagedJsonTest` and `client.test.js` have the cases. JSON that is damaged into another answer that agrees with itself still cannot be told.

**Cost.** None.
