# A flood in one town was sure in the next

**Found** by reading the code, after [the bound on a district's width](flood-spreads-to-far-city.md).

**Cause.** Near towns with few sensors share a district. Its share of followers came from one town, and was applied to all.

**Fix.** From cluster version 9 on, a hypothesis keeps the box around the sensors that have followed it. More than 10 km outside that, the move's weight falls to about half, which leaves the next town unchecked. The distances are judgements.
A town that lies between two flooded ones is inside the box, and still shares their flood.

With that guard, scattered gauges now stay in one district across gaps, and up to 2,000 km. These are the flooded gauges that had yet to push, in 40 fleets each:

| Gauges and width | Rejected before | Now | Predicted before | Now |
|---|--:|--:|--:|--:|
| 40, 1,650 km | 92 of 800 | 0 | 139 | 618 |
| 100, 1,650 km | 2 of 2,000 | 0 | 1,866 | 1,596 |
| 20, 650 km | 0 of 400 | 0 | 399 | 258 |
| 150, 650 km | 0 of 3,000 | 0 | 2,992 | 2,662 |

Allowing gaps but keeping to 1,000 km left 20 of the first row rejected.

**Cost.** Scattered gauges at the rim of a wide flood are unchecked until they are read. Each hypothesis stores 16 more bytes.

**Test.** `FarCitiesTest`, whose limit for the widest fleets is back at none.

**Since 0.5.0,** [one rule for every turn](../confirmed-turns.md) has taken the place of this limit on forecasts.
