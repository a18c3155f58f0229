# When a server dies while another's disk is slow, groups go without a leader for half a minute or more (open)

An independent check found it on real processes, and `lab/bugs/replication/slow_disk_beside_dead_server.py` shows it. The cause comes from reading the code.

**Promises:** P115 and P118 (docs/operating/copies-and-zones.md: three servers survive the loss of one by themselves).

**Steps:** three servers. The fsyncs of s2 take 1.5 s (a shim that needs `cc`; FSYNC_MS), far from the 10 s at which a disk counts as failing. s3 is killed. Expected: s1 and s2 elect leaders after a few fsyncs (the script allows 40 s). Got: some groups stay without one. `status` does not name the slow disk. With --control no disk is slow.

Likely cause: Elections.send sends a candidacy and a ballot only once they are durable. That takes longer than RaftCore.ELECTION_TICKS, which never grows, so a ballot mostly arrives after its candidate has given up that term.

**What was tried.** No fix yet. The script is expected to fail.
