# With `reject_below=0`, a stuck gauge makes its tile look safe

**How it showed.** An independent check of [the fix for sums](sums-trust-broken-sensors.md) fetched such a gauge's tile with that threshold. Its cell had 0.0001 for a flood, where a count has no probability. 0.5.0 has it too.

**Cause.** A tile hides a figure only if the query's thresholds call it sure, and with 0 no low figure is. `TileGrid` sums every probability, and not only the trusted ones.

**What is left.** No fix has been tried yet. The grid should sum trusted chances apart, which changes what servers send each other for a tile.

**Test.** `lab/bugs/searches/stuck_gauge_makes_tile_sure.py` is expected to fail.
