# Listing each sensor once while sensors move

## The problem

A query reads its shards at different moments, and a long listing reads them minutes apart. A sensor that changes
shards in between is met twice or not at all. Neither may happen in an answer that says it is complete.

## Options

| Option | Why not |
|---|---|
| Hold a moved sensor at its source for a few seconds | The acknowledgement would wait as long, or the old place would be listed after it |
| List the source's departure record whenever the target has no row | Records expire on each shard's own clock, so a removed sensor could come back |
| Expire a cursor when any sensor crosses its position | With 33 moves a second, a city-wide listing would never finish |
| Keep a session on the coordinator | The next page could not go to another server |

## What we chose

**Between pages:** a slot has a fixed place, and is never reused, so the table already is a multi-version store. A slot
records the change that added it and the change that removed it. The first page pins each shard's change in the cursor,
and later pages list as of those. A split's child counts on from well ahead of its parent, so pins survive splits. The same
numbers give lock-free readers an atomic view of a move within one shard.

**Within one round:** each part names its *movers*. A departure with no matching arrival makes the coordinator look
again, and a later round cannot miss that move. Ids that may be in two parts are checked and counted once.

## What failed

- The first cursor carried every id that had moved in the last 10 s, and refused past 200. The first test with steady
  moves hit that limit. A move can only double a sensor if it happened during the round, or if its source is still frozen,
  so parts now give each step's age, and a cursor carries only true repeats.
- We guessed that totals could ignore movers, since a move takes milliseconds. The burn showed moves stuck for 12 s
  while a directory group had no leader, with `in_scope` one too high in a complete answer all that time (seeds 3, 15,
  16 and 17). Counts now take the same census as listings.
- A replica that cannot confirm that it is current may hold a sensor that left long ago, and names no mover (seed 18).
  An incomplete answer now looks for repeats among all its ids.
- The child first counted on from the parent's change at the seal. But the parent goes on changing its lower range until
  the drop, so the two used the same numbers. A pin taken in between was refused by the child as expired or, once the child
  had caught up, showed the wrong moment. The moving-sensors property met the first: a count of 301 for 300. The child now
  starts 65,536 changes ahead. On activation it also jumps to the parent's last change, so even a split that is stuck for
  longer can only expire a cursor.
