# Paged listings were refused while a bulk load moved sensors

**How it showed.** An independent check found it, on three real servers with no fault. While one load gave 100,000 docks new places, 92 of 206 first pages got a 503. With ids of 128 bytes, the server's own `next` link got a 414.

**Cause.** A cursor names the sensors that were in two shards at its first page, so that each is listed once, and had room for 200. A load hands over 2,100 at a time.

**Fix.** Beyond 2,000 bytes the servers keep those ids with the listing's pins, and the cursor has one bit for each. Past 20,000 at once a first page is still refused.

**Test.** `BulkMoveListingTest` begins a listing every 2 ms of a load that moves 600 sensors, and of one that moves 180 with the longest ids. The first failed without the fix, and the second while the limit was still a count of ids.

**Checked.** An independent check began 1,223 listings on three real servers during five loads that moved 20,000 to 100,000 sensors, with ids of 36 bytes. None got a 503; under the heaviest traffic 3 got a 429, and 2 were incomplete or miscounted (the script did not say which).
Of 85 more, 82 were read to the end and had each sensor once, and 3 met a 429. Second pages got a 410 only on servers that warned of their heap: 117 of 200, after 11 to 21 s.
Another check asked for 3,732 first pages and counts during two loads that moved 100,000 sensors, on four busy cores. All 3,626 complete answers had the exact total; 38 said that they were incomplete, and 68 got a 429.

**Cost.** Such a cursor is up to 3.4 kB longer, and ends with the memory of three servers, like one over many shards.
