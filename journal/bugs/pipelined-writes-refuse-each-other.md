# One client's pipelined writes refused each other

**How it showed.** An independent check found it on a real server, in the fix for [a pipelined write](pipelined-write-undoes-later.md). A lone client sent 500 writes to 150 sensors, with 100 unanswered, and 70 to 96 got a 503 as overtaken, in 3 runs of 3. aa481e6 refused none.

**Cause.** A connection knew its last 128 writes as its own. But a full socket is seldom seen empty, so a write's earliest arrival could lie before the turn of one that was further back.

**Fix.** It forgets a write only once that is older than the earliest arrival of another, or after 262,144.

**Test.** `RevocationTest.shouldNotRefuseTheWritesOfALoneClientThatKeepsItsPipelineFull` failed without the fix. That depends on how the socket is read: two other shapes of it passed.

**Checked.** An independent check ran the first script again on a real server, and none of 2,000 writes was refused; nor were 249,583 from 200 connections with 30 unanswered each.
But over 500 pipelined writes a second push the server's stamps ahead of its clock ([since fixed](write-stamps-run-ahead.md)). After under 10 s of that, 35 of 40 later writes were refused, and after 30 s more an earlier write undid an acknowledged one in 6 tries of 6.

**Cost.** Up to about 8 MB for an operator's connection whose socket is never empty, which no budget counts.
