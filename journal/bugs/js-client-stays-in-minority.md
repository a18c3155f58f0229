# The JavaScript client never got past the first servers in its list

**How it showed.** An independent check, on five real servers, cut off the two that were first in the list. For 45 s, 189 of 189 answers were incomplete, though the other three had complete ones. With the first four out of reach, 5 of 5 searches failed. The Java client got complete answers in both cases.

**Cause.** Each search began with the same server, and went on with the same others, until it had two opinions or no time left.

**Fix.** After a read that ends so, the next still asks the usual server first, but then those that come after the last one asked.

Moving the first choice would find a good server sooner. But while every answer is incomplete, as in a restore, it would send all searches to a paused server in turn.

**What failed first.** The first attempt passed.

**Test.** The two tests "turns to other servers after..." in `client.test.js` fail without the fix. In one run of the check's script on real servers, each fault cost one search, and the other 285 were complete.

**Checked.** An independent check reran the script on five real servers. With the first two cut off, 212 of 213 answers were complete; with the first four out of reach, 90 of 91 searches were answered.

**Cost.** None is known. Each further server that is cut off still costs one incomplete answer.
