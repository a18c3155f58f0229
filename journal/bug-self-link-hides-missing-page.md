# A last page that linked to itself hid a missing page

**How it showed.** A tester, on a real server, imported pages 1 and 3 of a listing with no total. The last had `has_more: false`, and gave itself as the next. 150 of 250 records loaded, with exit 0, as on aa481e6.

**Cause.** The link to the next page [overruled that to the previous](bug-whole-pages-called-two-listings.md), so page 3 passed for page 2.

**Fix.** If the two links are one apart, the page links to itself. It is then numbered by its previous, unless that can be a first page.

**What failed first.** The first attempt passed.

**Test.** Two new cases of `EveryRowCountsTest.oddPagesLoadIfTheyHoldEveryRecord` fail without the fix. A real server refuses the tester's file.

**Checked.** A tester imported ten listings with no total, whose last page links to itself, on a real server. Five of the six that lacked a page were refused, but pages 0 and 2 of three loaded, as on aa481e6. Three of the four whole ones loaded; one whose first page is its own previous was refused, and aa481e6 loads such a file.
What it found is open, and no fix has been tried. `aWholeListingWithNoTotalLoadsIfItsFirstPageIsItsOwnPrevious` and `pagesZeroAndTwoOfThreeAreRefused`, in `EveryRowCountsTest`, are expected to fail.

**Cost.** None is known. The tester also found five whole files that aa481e6 loads, and that still need `--allow-partial`; no fix was tried. They are two listings of which one grew, paged by offsets or by links;
one listing that grew, and links to itself or repeats offset 0; and two with equal totals that share a station.
