# A listing that began on a cut-off server could not go on elsewhere

**How it showed.** [An independent check](promise-check.md) of real servers got a 503 for three later pages of city-wide listings, 7 s into another server's cut (P29). Each had begun on that server, and went on when it returned.

**Cause.** A cursor over more than eight shards only names its pins. The server sent them to two others, and gave out the name without hearing that they had arrived.
A cut-off server still answers: whole until its leases run out, and incomplete after that.

**Fix.** The name is given once another keeper has confirmed the pins. If none has in 100 ms, the cursor carries them itself, up to 4,000 bytes, which is some 130 shards. A whole page that needs more waits 2 s, and then gets a 503, so that the app asks another server for the same page.
A cursor may now hold twice as many pins as its kind has shards; [more](bug-edited-cursors-expire-others.md) are still refused.

| Option | Why not |
|---|---|
| Always carry the pins | Cursors of kilobytes on every long listing, and there is still a limit. |
| A 503 whenever no keeper confirms | A server without a majority could no longer list what it knows. |

**Test.** `ListingFromCutOffServerTest`. Without the fix, its first case got the check's 503. The second takes a cursor with 5 kB of movers to the cut-off server. Both passed on six more seeds.

**Checked.** Not yet.

**Left.** A listing that is incomplete from the start, and too large for such a cursor, still depends on the server that began it.

**Cost.** One round trip for each page of such a listing, and 100 ms on a cut-off server.
