# An old cluster that is forced outranks its replacement

**Fixed.** `ForcedOldClusterTest` has the case, and the same for the replacement of a replacement.

## What happened

Two servers of three are lost, and the third is rescued into a new cluster. The two start again and wait, as they should. But they are most of the servers that they know, so `servers recover --lost` lets them go on.

The new cluster states the old one's id to clients, with a number that comes from the clock at the restore. The old cluster's recovery takes its number from the clock too, and is later.
A Java or JavaScript client that reaches both then takes the old cluster's answers, and refuses the new cluster's until the client restarts. The same follows if an ordinary backup was restored in place of a rescue.

Gateways that have moved are safe, since the old servers lack their credentials. The old servers refuse the new token and the new push keys.

## What was done

It takes a mistake by the operator, but `status` led to it. On the two servers it advised that very command, and warned against it only "if a recovery has gone on from them". It now names a rescue too, and the page on backups forbids the command.

## The fix

The old servers cannot know of the rescue. So the replacement must state a number that no recovery of the old cluster can reach, and its own replacement a higher one again. The JavaScript client of 0.4.0 reads 15 digits.

| The number's upper part | Verdict |
|---|---|
| A fixed offset for every replacement | It leaves the fault to the next replacement. |
| A count of replacements | A restore of an older backup would start from a lower count, and clients would refuse it. |
| **The second of the take-over, with a count of recoveries below it** | Built, as `StatedGeneration`. It costs one stored field. Replacements are ordered by the clock as before, and recoveries no longer are. |
