# A removed server passed `/readyz`

**How it showed.** Seen once by an independent check, on real servers: one that had been written off and removed was started on its folder. It logged that it takes no part in the cluster, and passed `/readyz`. No wrong answer was reported.

**Cause.** A server is ready at once if its stored map shows it, and stayed so when a newer map did not.

**Fix.** A server that its own map does not have counts as cut off. That also covers one that is setting its folder aside.

**Test.** `RemovedServerTest`. Both cases fail without the fix.

**Checked.** An independent check removed a written-off real server and started it on its folder: `/readyz` gave only 503 for the 11 s that it was watched, and 200 once it had joined on an empty folder. Another was removed while paused, and failed `/readyz` 0.3 s after it woke. Each was run once, and a search on either was right.

**Cost.** None.
