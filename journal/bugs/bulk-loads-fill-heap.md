# Bulk loads within the limits filled the heap

**How it showed.** Three dry runs of 63 MB ended a server with 512 MB. Four with a misspelt field ended one with 1 GB.

**Cause.** Bodies were allowed 256 MiB whatever the heap. Their copy, their parsed rows and the report of refused lines were not counted.

**Fix.** A body is read into one array, and charged to [the budget](../request-memory.md) from its head, with an allowance for the work on it. Rows are
parsed a batch at a time. Each reason for a refusal is kept once, and the report is written as it is read. A line may have 256 KiB.

**What failed first.** `import` and `restore` keep four batches under way, and took a 429 as final. With long rows, four no longer fit in a small heap. They now send a
refused batch again, alone, which `PipelineTest` holds.

**Test.** `HeldBytesTest` fails with the budget out. `LimitsTest` sends four of the largest loads to a server with 512 MB, and reads 500,000 refusals.
Both scripts pass at 512 MB.

**Attempts to break it.** An independent check sent 14 kinds of largest body, 3 to 12 at once, to a real server with 512 MB. Two models of a kind, each 8 MiB of `{"":{}}`, ended it: their
trees took far more than their allowance. And a load with names of 40 kB took 58 s. An object may now have 50,000 tokens, and names of 1 KiB (`LimitsTest`, which fails without that).

**Cost.** At 512 MB the largest loads go one at a time, and the rest get 429. A body of several batches is parsed twice. Past some 20,000 different
reasons in one body, further lines are reported without theirs.
