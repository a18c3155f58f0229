# If the disks fill while sensors are being registered, no backup can be taken (open)

An independent check found it on real processes, and `lab/bugs/recovery/refused_write_blocks_backup_of_full_disks.py` shows it. The cause comes from reading the code.

**Promises:** P63 and P67. runbooks/disk-full.md: "writes stop when most have [filled]. You can still take a backup then."

**Steps:** eight clients register sensors, and the disk fills meanwhile (a limit on the size of files stands for that). The clients stop. Run `backup`. It uses one server; with --three, two disks of three fill. Expected: a backup, as with --control, in which the clients stop first and one later write is refused. Got: exit 1 after about 40 s, "the disk of s1 is full or failing", though searches are complete.

**Cause:** a write that was cut short leaves an intent in the directory. Directory.list goes through Resolver.resolve, which finishes each intent that it meets, and that needs a write. In a cluster, a shard may also be left leaderless.

**What was tried.** No fix yet. The script is expected to fail.
