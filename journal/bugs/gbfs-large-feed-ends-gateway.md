# A station_status within the limit of 64 MiB ends the feed's gateway, on the heap that the manual gives it

An independent check found it on real processes, and `lab/bugs/connectors/gbfs_large_feed_ends_gateway.py` shows it. The cause comes from reading the code.

**Promise:** P112, docs/sensors/gbfs.md ("A file may have up to 64 MiB") and docs/sensors/gateway.md (-Xmx400m).

**Steps:** Follow a feed of 132,000 stations, whose station_status has 63 MiB. --control has 5,000. One of 47 MiB got through its first round.

**Got:** an OutOfMemoryError, and exit code 3.

**Cause:** FeedClient.bodyOf holds the bytes and a whole JSON tree, and FeedFollower.round holds both files' trees at once.

**Fix.** A file is parsed one station at a time, and only ten members of each are kept. Since 64 MiB could hold many more small entries than the heap, a file may have 150,000.

**Test.** `StationReadingsTest.aFileWithTooManyStationsIsRefused`. Only the script tests the heap.
