# A client raised an alert twice when a search overtook its watch

**How it showed.** An independent check of the clients left it as a lead, and a test confirmed it.

**Cause.** To keep `seq` rising, the client gave a watch's late event the newer reading that a search had shown. The server's own event of that reading then followed.

**Fix.** Both clients remember the rows that they have told early, and leave out the next row of such a sensor if it says the same.

**Test.** "A change never shows an older reading than a search has", in `WatchFailoverTest` and `watch.test.js`.
