# One burst of like counts ended a server

An independent check of the limits found it on real processes (`burst_of_wide_counts_ends_server.py`), also with two million sensors and the advised heap.

**How it showed.** 2,000 counts of wide circles at once, with no key, ended the server with an `OutOfMemoryError`. The heap had 2.7 GB of scopes while the budget counted 0.5 GB.

**Cause.** Closing a job gave back its whole charge at once, but its other steps stayed in the line with their scopes until they came to the front. Each next job filled the same room, failed, and left its scopes too.

**Fix.** A job owns its steps. When it is closed they are dropped before any other step runs, and the charge lasts until then. A job also finishes one part before it begins the next, so it holds one scope and not one for each shard.
The same mistake was in `Round`: a failed query's rows stayed in memory, uncharged, for as long as any other server had yet to reply. A failed query now lets go of them.

**Test.** `WideJobsTest.anyJobEndsOrIsRefusedInTimeAndHoldsOnlyWhatItIsCharged` compares live bytes with the budget at every step. In the script, each of six bursts now gets 170 to 380 answers, and 429s for the rest.

**Cost.** None is known.
