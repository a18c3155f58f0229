# Any threshold at about the same cost

## The problem

A shard cached each sensor's chance at its eight busiest edges, as one line in one word. Any other edge was worked out in full for every row, under a lock.
For 455 rows that took 250 to 340 µs, against 5 from the cache. On `peak-scattered`, where users pick their own thresholds, a core answered under half as many queries.

A chance is not a formula that a query could evaluate cheaply. It is a mixture of logistics at two ages, then the onset, up to four courses of a district, a guard, a hedge
and the calibrator. The models keep changing, so the cache treats all that as a black box that falls as the edge rises.

## What is built

Each sensor has a `Sketch`: its log odds at a few edges, at two times.

- A sketch starts with only the edges that were asked about, and those are exact.
- Once a sensor has been asked about more than twelve, its sketch is *traced*. It tries 32 points, each halving the gap where the chance falls most, and keeps the best 16.
  Any edge is then a straight line between two points, on an axis that is logarithmic away from the last value.
- While a whole shard has been asked about six edges at most, its rows share that list (`FewEdgesTable`). Otherwise each row has its own points (`AnyEdgeTable`).
  A table that is wider than the last hour needed is dropped.
