# A watch can miss a change just before a move or a split, and not say so

**Open.** The feed has these lines. Both cases were [found by reading](../checking-readings-and-watches.md#a-split), and have since been staged.

| Steps, within one half second | The watch | Cause |
|---|---|---|
| A dock pushes a match, and is moved. | Shows only the move | A trail holds what was replaced, and a move replaces nothing. It drops the reading. A removal does the same. |
| A dock says "out of service", sends a fault code, and goes to the new half of a split. | Shows only the doubt, if it lies wholly in that half | The parent has the trail, and is no longer asked. Neither change took a number, so no gap shows. |

| Option | Why not |
|---|---|
| Note each sensor that moves or leaves in the trail | A bulk removal would push every other reading out of it, and alarm all of the shard's watches. A replayed row also takes its name and distance from the present row, which is gone. |
| Say `skipped` if a sensor that had any new reading has moved | Sensors that move often would keep their watches in alarm, mostly for readings that changed no label. |
| Say `skipped` if a label changes with no new number in a shard's first trail | Labels change by age too. It also misses a change that ends where it began. |
| A replicated count of each sensor's changes | Exact, but it is a new stored field. |

**Tests.** `BriefChangesTest` has an expected failure for each row of the first table.
