# Two drains at once were both accepted, and neither ended

**How it showed.** An independent check, on four real servers, sent the drains of two of them to different servers at the same moment. Both got a 200 in 5 of 6 tries, and one such pair was still draining 45 s later. Nothing was lost.

**Cause.** A drain counted the other servers, but its write was conditional only on its own server's entry.

**Fix.** It is also conditional on the entries of the three servers that it counts on.

**What failed first.** The first attempt passed.

**Test.** `TwoDrainsTest` fails without the fix for four servers. With five, both drains are still accepted. In the check's script, one of each pair got a 409, in 6 of 6 tries.

**Checked.** An independent check reran the script on four real servers: of two drains sent at once, one got a 409 in 6 of 6 tries.

**Cost.** None.
