# A suspend hid a move from a search

**How it showed.** After its coordinator was suspended for 0.4 s, a complete answer lacked a sensor that had changed shards, or listed it twice.

**Cause.** `Census` timed its round on the monotonic clock, which stands still in a suspend. The move looked older than the round, and was ignored.

**Fix.** The round's length includes the time slept.

**Test.** `SuspendDuringMoveTest`. The reproduction needed a part to be kept through a wait, and none is any more, so it passes for that reason too. A
second case delays one shard's request instead, and fails with only this fix out.

**Attempts to break it.** An independent check suspended a random server for 0.3 to 12 s amid searches in all modes, while eight sensors moved, 360 times on 12 seeds. Each of about 3,000 complete answers had all eight once.
Before that, `top` had [missed movers](top-comes-back-short.md) with no suspend at all.

**Cost.** None.
