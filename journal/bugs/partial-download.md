# One page of many loaded without a word

**How it showed.** GeoJSON with `exceededTransferLimit` loaded its two features with exit 0.

**Cause.** Nothing read what a document says around its list.

**Fix.** `JsonEnvelope` reads totals, links to a next page and the usual flags, and the file is refused unless `--allow-partial` is given. Pages that were joined into one file load if they add up.

**What failed first.** The first attempt passed.

**Test.** `EveryRowCountsTest.onePageOfManyLoadsOnlyOnRequest`.

**Attempts to break it.** An independent check imported 70 other files. Over 30 loaded without a word: a count of pages, a last page with a link back, other spellings of a total or a flag, and a title such as "Page 1 of 3". Four whole files were refused, for `"has_more": "False"` and the like. `Paging` now reads all of these, for JSON and CSV alike; `EveryRowCountsTest` has cases of them. A page that is repeated counts once, and the whole of another listing not at all. An `offset` with no `limit` is not heeded, since it may be a gauge's.

**A second attempt.** Another independent check gave 19b62442 JSON documents with 15 envelopes and CSV files with five titles or footers, in dry runs against one real server. Four partial JSON files, one of them a page given twice, and a footer "Page 1 of 3" were refused. Seven whole JSON files and "Page 1 of 1" loaded. It found these:

- Pages that overlap add up to their total, since only a page's first record is compared. Two documents that each say `"total": 3`, one with the stations p1 and p2 and one with p2, load two sensors with exit 0, in a real import too. The summary says only that a row repeats. A page that is repeated in another order passes as well.
- Whole files are refused for `"total_size": 4096`, for `"next_page": 1` beside `"page": 1` and `"last_page": 1`, and for the titles "First 2 of 2026 new docks" and "Records 2026 of 12 districts". The message names `--allow-partial`.

**The second fix.** A file of several pages is read once more, and each record counts once. A record is known by its id, and a reading also by its time and value, so it may have changed between two pages.
That replaces the comparison of first records. A page with nothing new, or with a number that another has, is no further page. An error document or a footer no longer counts as a record, and a whole listing no longer hides a smaller one that is partial.
`total_size` counts records only beside a word on paging, such as `done` or `next_page_token`, or if it is too small to count their bytes. A `next_page` whose number is among the pages held leads nowhere, and "2026 of 12" is no count.
"First 2 of 2026 new docks" is still refused, since it may mean what it says. Pages that overlap and state no total still load, since nothing says that a record is missing.

**Its tests.** `EveryRowCountsTest.pagesThatOverlapDoNotAddUpToTheirTotal`, no longer expected to fail, `onlyDifferentRecordsMakeUpAListing` and `aListingWithEveryRecordLoads`. Some cases of each fail without the fix; the others guard what held before.

**Checked.** An independent check gave 2d5ba659 11 JSON files in dry runs, and seven in real imports, against one real server. Overlapping pages were refused, and whole listings loaded. Four partial files loaded with exit 0: the first pages of two listings, pages 1 and 3 of 3 followed by an empty page 4, pages 1 and 3 with only `has_more`, and 100 records beside `"totalSize": 5000` and an offset.

**Cost.** A script that imports page by page needs the option. So do joined pages of a listing that itself has an id twice. Joined pages are parsed twice as often, and take a digest of 8 bytes for each record in a hash set. Not timed.

**Outcome.** Joined pages now [load by one total or one run of numbers](../declared-imports.md), and otherwise need `--expect-rows`. Their tests are in `PagedFilesTest`.
