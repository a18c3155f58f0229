# A device behind nginx that refuses our query with a 500 gives no reading

**How it showed.** An independent check of [the fix for hidden caches](hidden-cache-verifies.md) put a device behind nginx that answers any query with a 500 or a 401. It gave no reading, even with the manual's `X-Cache: MISS`. 0.5.0 reads it, so the fix caused it.

**Cause.** Only some statuses of the 400s count as a refusal of the query, and only after a refusal is the proxy's own word taken.

**What is left.** Counting a 500 too would let one passing error turn the query off, and a cache could then verify an old value. It should take several errors in a row, and should lapse. That has not been tried.

**Test.** `lab/bugs/connectors/query_refused_without_4xx_blinds_device.py` is expected to fail.
