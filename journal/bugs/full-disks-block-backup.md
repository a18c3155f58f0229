# Once most disks were full, no backup could be taken

**Found by** an independent check on real processes, with `lab/bugs/recovery/full_disks_block_backup.py`.

**How it showed.** Two of three disks filled. Searches stayed complete, but `backup` and `export` exited with 1 after 38 s: "group 1 cannot go on".

**Cause.** A leader whose disk fills hands over. The others find that their disks are full only when they try to store a vote, so the group is left with no leader.
Searches then use quorum reads, but reads of the metadata, the directory and registered sensors needed a leader.

**Fix.** A replica that cannot store answers those reads by a quorum read, if it has applied its whole log. The leader that handed over has, since it hands over only then. One with an entry that cannot commit keeps its lead, and confirms reads as usual.

Keeping the lead unless most disks are sound was the other choice. It cannot work, since a disk does not know that it is full until it is written to.
Letting every replica answer so would change what each caller sees during an ordinary election, for no gain here.

**Limit.** The backup waits 10 s for a mark that cannot be saved, and has none. There is still no answer if a successor won its votes just before the disks filled, and cannot commit its first entry.

**Test.** `BackupOfFullDisksTest`.
