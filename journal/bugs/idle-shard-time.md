# A change of leader threw away a resting shard's wait

**How it showed.** Burn seed 6000049 failed on e77f0185 with 11.7 contacts a sensor-hour, and so did 15 of the first 60 seeds with the new faults. In seed 10000029 a sensor that
a restore had rested for 260 s went unread for 36 minutes, 24 of them with a healthy cluster.

**Cause.** A new leader goes on from the last tick in the log, and ticks came only with charges and outcomes. While every sensor of a shard waits for its budget there are none, so each
change of leader or restart began the wait again. With one more often than the wait, no sensor was ever read. The release has this too. It came to light when the second read after a
recovery [began to wait 650 s](forgotten-arm.md).

**Fix.** While any ledger of a shard owes, its leader commits a tick at least every 10 s. Such an entry is not new, and applies as before.

**Test.** `IdleShardTimeTest` fails without the fix. Seed 6000049 then has 16.0 contacts, and passes its old limit of 12.2. In those 60 seeds the longest wait fell from 1,462 s of health to 626 s.

**Checked.** An independent check ran 160 burn seeds, 120 of them with the wider faults, with the budgets of twelve sensors changing. No contact came too soon, and no sensor waited too long.

**Cost.** An entry of a few bytes every 10 s, in a shard that has lately read a sensor and is idle. A scan of its ledgers each second, once they owe nothing.
