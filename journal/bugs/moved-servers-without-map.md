# Two servers that moved while the map was down did not find each other

**How it showed.** In seed 11000118 of a burn with more disasters, two servers changed their addresses while the map had no leader. Three minutes later one still could not reach the other. Its `status` advised
recovering without that running server, and it refused a recovery that did not name it.

**Cause.** Each greeted the other at its old address. A server that hears no map asks others for addresses, but asked only for those of the map's servers.

**Fix.** It asks for up to 32 others as well, in turn.

**Test.** `MovedServerTest.shouldFindAnotherThatMovedAtTheSameTimeWhileTheMapIsDown` fails without the fix.

**Checked.** Nobody else has tried to break it yet.

**Cost.** While a server hears no map's leader, the few notices that it exchanges each second have up to 32 more names.
