# During an upgrade, a search for groups lacked some

**How it showed.** An independent check of [the fix for sums](sums-trust-broken-sensors.md) upgraded three of four servers. A complete answer had six groups of ten. So that fix had caused it.

**Cause.** A new bit of a row said that its forecast is trusted. 0.5.0 never sets it, so each of its unchecked rows counted as unknown, even one with an even chance.

**Fix.** The bit says the opposite, so rows from 0.5.0 count as they did there.

**Test.** `RowCodecTest`.

**Cost.** Until a shard's servers are upgraded, its stuck sensors still count in groups.
