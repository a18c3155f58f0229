# If the disks filled while sensors were being registered, no backup could be taken

**Found by** an independent check on real processes, with `lab/bugs/recovery/refused_write_blocks_backup_of_full_disks.py`.

**How it showed.** Eight clients register sensors, and the disks fill meanwhile. `backup` exited with 1 after about 40 s, though searches were complete.

**Cause.** A write that was cut short leaves an intent in the directory. A listing finished each intent that it met, and that needs a write.

**Fix.** A listing tries that for 2 s. It then reads the sensor's old home, its new one, and its row again, and takes the sensor as the new home has it if it has arrived there. No such write has been acknowledged, so either state is right.
A sensor that was frozen for a move keeps its reading in that listing. Reading past every intent at once would be simpler, but a listing would then no longer settle a write that was left in doubt on sound disks.

**Cost.** One field in a read between servers. A page with such an intent takes up to 2 s longer, and can lack an unacknowledged write that is finished later.

**Test.** `BackupOfFullDisksTest.shouldHaveEachSensorAsBeforeOrAfterAWriteThatWasCutShort`. Of its 48 cases, 32 fail without the fix.
