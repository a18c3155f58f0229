# A flood over a whole country left sparse gauges rejected

**Found by** an independent check of labels: `adb4a9b2:lab/bugs/labels/wide_flood_rejects_sparse_gauges.py`. [The bound on a district's width](flood-spreads-to-far-city.md) caused it.

**How it showed.** Sixty gauges over 650 km all rose, and half had pushed since. About a fifth of the rest were rejected. On 0.3.0 none was.

**Cause.** Cutting at 200 km left districts of four or five gauges, too few to confirm a move and tell the others.

**Fix.** The danger in a wide district is a town, whose sensors confirm a local move for everyone. So a district of up to 1,000 km now stays whole if no five of its sensors lie within a sixteenth of its width, and no gap of 200 km divides it.
Each row has 30 random fleets, and counts the flooded gauges that had yet to push and were rejected:

| Gauges, width and part flooded | 0.3.0 | Cut at 200 km | Now |
|---|--:|--:|--:|
| 20, 650 km, all | 0 | 123 | 0 |
| 60, 650 km, all | 0 | 119 | 0 |
| 60, 650 km, 30% | 0 | 56 | 0 |
| 150, 650 km, 30% | 0 | 59 | 0 |
| 100, 1,650 km, all | 0 | 733 | 0 |

No dry gauge was a predicted match in any of them. A gauge that is cut off by a town near it can still miss a wide flood. [A later fix](flood-spreads-to-next-town.md) allows gaps, and 2,000 km.

**Cost.** The small districts had also made `Neighbours.hedge` slow, since it compared every pair. It now looks along one axis, and stops where no move could bear more.
Two hours of 20,000 gauges around the world, ending in a flood, took over 70 times the CPU of 0.3.0's rules before we stopped the run. With the larger districts it took 4.2 times, and with both changes 1.6 times. Each was one run on a busy machine.

**Test.** `FarCitiesTest`, which also has a town among scattered gauges.
