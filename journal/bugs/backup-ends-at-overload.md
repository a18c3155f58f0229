# A backup or a rescue ended at the first refusal for overload

**Found by** an independent check of the operator's tools, which saw it in six rescues with small heaps, and in one backup beside a flood.

**Cause.** Imports and restores send a refused batch again, alone. The pages of a listing had no such patience, and were always of 10,000 sensors, four at a time.

**Fix.** `Patience` is taken out of `Pipeline`, and serves `Pages` too. Each repeat also halves the size of all later pages, down to 500.

**Test.** `PagesTest`. The rescues with small heaps were not repeated on real processes.

**Cost.** A backup of a server that stays overloaded fails after a minute, and not at once.
