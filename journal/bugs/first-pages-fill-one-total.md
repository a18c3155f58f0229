# Two first pages made up one total

**How it showed.** An independent check, on a real server, joined the first pages of two listings of 200, each with 100 stations. They loaded with exit 0, though both said `page: 1`, or `offset: 0`, or linked to page 2.

**Cause.** Once the records reached a stated total, the pages' places were not looked at.

**Fix.** Pages that have one number or offset, and share no record, are of different listings. The file must then hold the sum of their totals.
Nor may a page run past the total that it states, as the second of three first pages of 100 does under a total of 150.

**What failed first.** The first attempt looked only at numbers and offsets, and two of the check's files, which have none, still loaded.

**Test.** Five new cases of `EveryRowCountsTest.onlyDifferentRecordsMakeUpAListing` fail without the fix. The check's script passes on a real server.

**Checked.** An independent check ran the report's script on a real server with 1bc00374, and all 15 files came out right. Of ten more that hold every page, seven that aa481e6 loads [were refused](whole-pages-called-two-listings.md), twice each.

**What remains.** Pages with no numbers, offsets or numbered links still pass if their records fit whole listings exactly. See [lookalike-files](lookalike-files.md).

**Cost.** Joined pages of a listing that goes by cursors, says `page: 1` on each and ends with a full one, need `--allow-partial`. So may the shuffled pages of two listings with one total.
