# Healthy servers give one sensor different probabilities

**Open.** No cure has been tried yet.

**Found by** an independent check of labels, on real processes.

**How it shows.** In a cluster of three with no history, over 60 of 3,000 monitors had probabilities more than 0.2 apart, such as 0.29 on two servers and 0.73 on the third.

**Cause, from reading the code.** A replica keeps the curve that the kind's network gave when that replica was first asked about the sensor, for up to 32 minutes. A young network changes much in that time, and the drift that tilts the curve is fitted to the newest network.

**The cure to try.** Stamp each kept curve with a number that rises as the network learns, by the sum of its learning rates, and make the curve again when the stamp is old. That needs no cluster version. It runs the network more often while searches are answered, so its cost in queries a second must be measured.

**Test.** `lab/bugs/labels/servers_disagree_by_old_curves.py` is expected to fail.
