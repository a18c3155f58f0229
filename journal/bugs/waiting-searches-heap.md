# Searches that waited for reads were charged for none of them

**How it showed.** Found by a new test of the memory table in security.md. With the server's reads held up, one app's verifying searches over 500 docks were refused by a 512 MB server only when their number reached 16,384.
In two runs that had loaded more data first, the server then stopped answering; its exit code was not kept, and it is set to end when its heap runs out.

**Cause.** A search that waits keeps the reads that it wants, up to 256 for each shard, and the refusals that it has had. Only its rows were charged to the budget, and a part that wants reads has none.

**Fix.** Both are charged with the rows, at 128 bytes and the id for each. An app whose waiting searches fill its share gets 429.

**Test.** `HeldUpLimitsTest.anAppsLargeSearchesThatWaitForReadsHoldHalfOfTheBudget`, which fails without the fix. No test shows the charge for refusals by itself.

**Checked.** An independent check kept 1,500 connections of verifying searches waiting on slow devices for 24 s, on three real servers with 400 MB heaps. Of 8,776 first replies, 646 were 429, and the budget held at most 60 MB when sampled. In two more runs, of 400 and 512 MB, 300 and 700 clients hung up after 0.3 s and asked again; no server ended.

**Cost.** On a 512 MB server an app can have about 1,500 searches waiting for 256 reads each (calculated).
