# A server with an old map said that a new kind did not exist

**How it showed.** An independent check found it, on three real servers. One was cut off, or paused, while a kind was added. It answered searches for that kind with a 400, which clients take for final: a Java client with all three URLs failed 20 of 60.

**Cause.** A search went by the server's own copy of the map. Writes already asked for the current one before they refused a kind.

**Fix.** So does a search now. If the map cannot be confirmed within 3 s, it gets a 503, and the client tries another server. Anyone can name an unknown kind, so all who wait share one look at the map every 20 ms.

**Test.** `NewKindTest.aServerThatIsCutOffSendsTheClientElsewhere` fails without the fix.

**Checked.** An independent check paused one of three real servers, added a kind, and had 24 searches for it waiting as the server woke. In six rounds all 144 got a 200, and a misspelt kind still got its 400. A server that is cut off was not tried.

**Cost.** While the map has no majority, a misspelt kind gets a 503 in place of the list of kinds.
