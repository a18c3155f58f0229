# One split took every leader away on a slow link

**How it showed.** At 20 to 100 Mbit/s, with no fault and no load, a split never ended, and most groups had no leader. One run sent 1,440 MB
for an image of 14 MB.

**Cause.** The image was one frame on the connection that carries every group's pulses. Followers elected behind it, and each timeout and new
leader sent it again.

**Fix.** [Pieces](../splits-in-pieces.md), one at a time, sized by how long the last took. A server takes part in one large split at a time.

**Test.** `SplitInPiecesTest`, on simulated links of 4 Mbit/s; it fails with the image in one piece. On three real servers that shared 20 Mbit/s
the split was over at the first look, after 10 s and 10 MB. With 600 bytes of attributes at 100 Mbit/s it was too, after 44 MB.

**Cost.** Large splits on one server no longer overlap, so a bulk load that is not split ahead waits longer.

**An independent check** ran [the same seeds](split-too-large.md) on links of 1 MB/s. Nothing broke. A second ran both scripts on real servers again, and both splits finished.
