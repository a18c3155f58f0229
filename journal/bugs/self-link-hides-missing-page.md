# A last page that linked to itself hid a missing page

**How it showed.** An independent check, on a real server, imported pages 1 and 3 of a listing with no total. The last had `has_more: false`, and gave itself as the next. 150 of 250 records loaded, with exit 0, as on aa481e6. So did pages 0 and 2 of three.
And a whole listing whose first page was its own previous was refused, which aa481e6 loads.

**Cause.** The link to the next page [overruled that to the previous](whole-pages-called-two-listings.md), so page 3 passed for page 2. Any link back from the first document counted as a missing page.

**Fix.** If the two links are one apart, the page links to itself. It is a first page if it links back to 0 or 1 and does not say that it is the last, and otherwise is numbered by its previous. A first page's link back means nothing.

**What failed first.** The first fix took every page that linked back to page 1 for a first page, and left the refusal.
The second was run on 4,160 made-up files beside aa481e6 and the code before it: every choice of the pages of listings of one to four, from 0 or 1, with each style of link, with and without `has_more` and a total. None that lacks a page loads, and no whole one is newly refused.

**Test.** Two cases of `EveryRowCountsTest.oddPagesLoadIfTheyHoldEveryRecord` fail without the first fix. Two more, `pagesZeroAndTwoOfThreeAreRefused` and `aWholeListingWithNoTotalLoadsIfItsFirstPageIsItsOwnPrevious` fail without the second. On a real server the check's three files now come out rightly.

**Checked.** An independent check imported 36 listings with no total on a real server, numbered from 0 or 1, with three styles of links to themselves. All 18 that lacked a page were refused, and aa481e6 loads them. Of 18 whole ones 16 loaded; the other two are the lone pages that the cost names.

**Cost.** Some whole files that aa481e6 loads need `--allow-partial`. In that run they were listings whose last page links to itself and does not say that it is the last, and lone pages that are their own previous.
An independent check found five more, for which no fix was tried: two listings of which one grew, paged by offsets or by links; one listing that grew, and links to itself or repeats offset 0; and two with equal totals that share a station.
