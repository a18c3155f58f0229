# A tile was empty, with a 200, just as a shard got its majority back

**Found by** the outside check, twice in 226 tiles, on five servers at three sites amid faults (seed 230529). The tiles had 0 sensors in place of 5,468 and 1,798 or more. That broke P161. No release has tiles.

**Cause.** When one part of a count is not current, `ScopeSnapshot` looks again and asks for rows, to find stale copies. A part that lists rows fills no grid.
If the shard had recovered by that second look, the count was complete, and its grid was the sum of no grids. A wide tile's count is shared, so it could be served for 8 s.
I first put it down to distance, which makes the second look take longer. But three servers on busy cores at one site then showed it too, once in 41 tiles.

**Fix.** A tile takes no second look. It is refused, as it would have been a moment earlier.

**Test.** `TileGridsTest.aTileThatIsCountedAsAMajorityReturnsIsWholeOrRefused` fails without the fix. My first try, which cut off the asking server and had no distances, did not show it.
