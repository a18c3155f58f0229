# One page of many loaded without a word

**How it showed.** GeoJSON with `exceededTransferLimit` loaded its two features with exit 0.

**Cause.** Nothing read what a document says around its list.

**Fix.** `JsonEnvelope` reads totals, links to a next page and the usual flags, and the file is refused unless `--allow-partial` is given. Pages that were joined into one file load if they add up.

**What failed first.** The first attempt passed.

**Test.** `EveryRowCountsTest.onePageOfManyLoadsOnlyOnRequest`.

**Attempts to break it.** None yet.

**Cost.** A script that imports page by page needs the option.
