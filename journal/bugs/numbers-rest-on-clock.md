# Two clusters that restore one backup in turn rest `seq` and `version` on the clock (open)

**Found** while designing [the numbers across clusters](../numbers-across-clusters.md).

**How it shows.** Cluster B restores a backup while its clocks are an hour ahead, and is lost. Cluster C restores the same backup within that hour. Its numbers are lower than B's.

**Why no fix exists.** C has the backup, the credentials, the command line, random bits and its clocks. Nothing of B is left, and a sensor that only pushes has no gateway that could remember a number.
If C's clocks show what B's did, C draws its first number from the same distribution as B. So it is higher than B's at most half of the time, whatever the rule.
A counter beside the backup or the credentials would be one more thing that can be lost with B.

**What avoids it.** True clocks, or a new backup just after each restore. A backup of B puts C above B whatever the clocks say, which `numbersRiseInAClusterWhoseClockIsAYearBehind` checks.

**Test.** `SuccessiveClustersTest.numbersRiseInAThirdClusterWhoseClockIsBehindTheSeconds` is expected to fail.
