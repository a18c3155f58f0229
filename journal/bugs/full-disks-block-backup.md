# Once most disks are full, no backup can be taken, though searches are still complete (open)

An independent check found it on real processes, and `lab/bugs/recovery/full_disks_block_backup.py` shows it. The cause comes from reading the code.

**Promises:** P63 and P67. journal/what-a-backup-covers.md says "A backup must work when disks are full", and runbooks/disk-full.md that "servers of one size tend to fill together". No page of the manual promises it in so many words.

**Steps:** two of three disks fill (a limit on the size of files stands for that), and one write is refused. Run `backup`. Expected: a backup, as on a lone server with a full disk, and as with --control, which fills one disk. Got: exit 1 after 38 s, "group 1 cannot go on; the disk is full or failing". `export` does the same.

**Cause:** Wholeness.require needs MetadataCache.refresh, which fails once the map's leader has given up its lead. How often: 4 of 4 runs with two or three full disks, one of them on file systems that were really full.

**What was tried.** No fix yet. The script is expected to fail.
