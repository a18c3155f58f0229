# Two first pages made up one total

**How it showed.** A tester, on a real server, joined the first pages of two listings of 200, each with 100 stations. They loaded with exit 0, though both said `page: 1`, or `offset: 0`, or linked to page 2.

**Cause.** Once the records reached a stated total, the pages' places were not looked at.

**Fix.** Pages that have one number or offset, and share no record, are of different listings. The file must then hold the sum of their totals.
Nor may a page run past the total that it states, as the second of three first pages of 100 does under a total of 150.

**What failed first.** The first attempt looked only at numbers and offsets, and two of the tester's files, which have none, still loaded.

**Test.** Five new cases of `EveryRowCountsTest.onlyDifferentRecordsMakeUpAListing` fail without the fix. The tester's script passes on a real server.

**Checked.** A tester, on a real server, found that it [refused whole files](bug-whole-pages-called-two-listings.md).

**What remains.** Pages with no numbers, offsets or numbered links still pass if their records fit whole listings exactly. See [lookalike-files](bug-lookalike-files.md).

**Cost.** Joined pages of a listing that goes by cursors, and says `page: 1` on each, need `--allow-partial`. So may the shuffled pages of two listings with one total.
