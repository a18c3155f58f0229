# Lost servers return beside a survivor with a new disk (open)

**How it showed.** In burn seed 10000593 a server that a recovery had written off started on its folder. The survivor's disk had been wiped, and the server that had taken the lost one's place
was down. For four seconds the two served as the old cluster: complete answers lacked sensors, and writes that they acknowledged were gone once the third was back.

**Cause.** Only a folder that went on knows of a recovery. The survivor's was gone, and the lost server did not know that there was another to ask.

**Why it is open.** To these servers it is a power cut that cost one disk, with the same disks and the same messages, so only waiting in both can help. We tried that: three lines in `MapWitnesses` make voters that
were stopped for long wait while another is empty, and the test passes. But a cluster that lost one disk in a power cut then stays down until a forced recovery, and `CreateLeftOnTest` fails. That is far commoner, and the manual
promises that it needs no operator. So it was not kept. It is the twin of the open case of [a lost server that returns](bug-lost-server-returns.md).

It takes a forced recovery, a lost server that starts on its folder, the loss of the survivor's disk, and silence from every server that has joined since. That is two bad disks at once, an old and a wiped one, where the promises
assume one. So for a while the burn counted such a folder as its one bad disk, and did not draw both.

An independent check read that change, and found the burn **weaker** for it: it dropped the faults of a seed that failed, and the bug is still there. The release's burn never drew them either, and its manual already assumed
one bad disk, but the words that count a written-off folder as one were added since. The burn draws both again, so a wide seed can fail on this.

**Test.** `WipedSurvivorTest` is expected to fail.

**To avoid it,** empty a lost server's folder, or start it while the cluster is healthy.
