# One page of many loaded without a word

**How it showed.** GeoJSON with `exceededTransferLimit` loaded its two features with exit 0.

**Cause.** Nothing read what a document says around its list.

**Fix.** `JsonEnvelope` reads totals, links to a next page and the usual flags, and the file is refused unless `--allow-partial` is given. Pages that were joined into one file load if they add up.

**What failed first.** The first attempt passed.

**Test.** `EveryRowCountsTest.onePageOfManyLoadsOnlyOnRequest`.

**Attempts to break it.** An independent check imported 70 other files. Over 30 loaded without a word: a count of pages, a last page with a link back, other spellings of a total or a flag, and a title such as "Page 1 of 3". Four whole files were refused, for `"has_more": "False"` and the like. `Paging` now reads all of these, for JSON and CSV alike; `EveryRowCountsTest` has cases of them. A page that is repeated counts once, and the whole of another listing not at all. An `offset` with no `limit` is not heeded, since it may be a gauge's.

**Cost.** A script that imports page by page needs the option.
