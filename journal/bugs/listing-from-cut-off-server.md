# A listing that began on a cut-off server could not go on elsewhere

**How it showed.** [An independent check](../promise-check.md) of real servers got a 503 for three later pages of city-wide listings, 7 s into another server's cut (P29). Each had begun on that server, and went on when it returned.

**Cause.** A cursor over more than eight shards only names its pins. The server sent them to two others, and gave out the name without hearing that they had arrived.
A cut-off server still answers: whole until its leases run out, and incomplete after that.

**Fix.** The name is given once the other keepers have confirmed the pins. If they have not in 100 ms, the cursor carries them itself, up to 4,000 bytes, which is some 130 shards. A whole page that needs more waits 2 s for one of them, and then gets a 503, so that the app asks another server for the same page.
A cursor may now hold twice as many pins as its kind has shards; [more](edited-cursors-expire-others.md) are still refused.

| Option | Why not |
|---|---|
| Always carry the pins | Cursors of kilobytes on every long listing, and there is still a limit. |
| A 503 whenever no keeper confirms | A server without a majority could no longer list what it knows. |

**Test.** `ListingFromCutOffServerTest`. Without the fix, its first case got the check's 503. The second takes a cursor with 5 kB of movers to the cut-off server. Both passed on six more seeds, before the change below.

**Checked.** An independent check cut off one of five real servers, and all 9 listings went on everywhere. With two cut off together, 9 of 36 got the 503: one confirmation was then enough, and came from the partner.
Now all keepers must confirm, if a long cursor can stand in. `alsoIfAnotherKeeperIsCutOffWithIt` failed before that.
An independent check cut off one of five real servers, and all 21 listings that began there went on elsewhere; so did 14 from a cut-off server of three with about 145 shards, with cursors of up to 4,850 letters, over HTTP/1.1 and HTTP/2. With two of five cut off together, 10 of 58 got a 503, because the partner had confirmed the pins. Once all keepers had to confirm, 45 of 45 went on, 36 of them from a cut-off pair.

**What was left.** A listing that is too large for such a cursor still depends on the server that began it if it is incomplete, and on one of two if it is whole. Refusing the incomplete page too would leave a server without a majority unable to list a large kind.
The fault in that was the 503: it told the app to try again, for as long as the cut lasted. Such a cursor now gets a 410 as soon as another keeper answers that it lacks the pins, and the app starts again from the first page.
If no other keeper answers, the server that was asked may be the one that is cut off, so that stays a 503. `anIncompletePageWithSoManyHasExpiredElsewhere` and `aCutOffServerThatLacksThePinsSendsTheAppElsewhere` show the two cases.

**Cost.** One round trip for each page of such a listing, and 100 ms and a long cursor while a keeper is silent.
