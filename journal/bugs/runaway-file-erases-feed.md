# A file that kept filling the disk made a server delete nearly all of its feed

**Found by** an independent check of operations, on real processes. Another program took whatever room the disk had. After two minutes two thirds of the feed were gone, and the disk was no more writable for it.

**Cause.** `DiskRoom` keeps a fifth of the room free. It worked that out afresh every 30 s, with no floor.

**Fix.** The feed shrinks to no less than three fifths of its size, and that floor falls only once the freed room has lasted for an hour. A floor of four fifths was tried first. It left a disk full that a second step would have freed (`FeedTest.theFeedGivesUpItsOldestReadingsRatherThanFillADisk`).

**What is left.** The oldest two fifths can still be given up, which is the feed's stated limit on a disk. The runbook had said that nothing can be lost, and now names it. Keeping everything would mean that the feed's old lines stop a server's writes whenever its other files grow. The finder's script asks for no loss, so it still fails.

**Test.** `FeedFilesTest.aFileThatTakesAllTheRoomLeavesMostOfTheFeed`. `orAllOfIt` is expected to fail.

**Cost.** A disk that loses more than two fifths of the feed's size within an hour now fills, and refuses writes until the operator makes room.
