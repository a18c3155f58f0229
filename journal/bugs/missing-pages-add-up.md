# Joined pages loaded though some were missing

**How it showed.** An independent check, on a real server, loaded four files with exit 0: the first pages of two listings; pages 1 and 3 of 3, then an empty page 4; pages 1 and 3 with only `has_more`; and 100 records beside `"totalSize": 5000, "offset": 0`. aa481e6 loads them all.

**Cause.** Pages were only counted: against the greatest total, with empty ones, and with no look at their numbers. An offset did not show that a size counts records.

**Fix.** `PageRuns` keeps the pages' numbers (stated, or in their links), their offsets, and the records under each total. It refuses a gap, and a page that leads on to, or follows, one that is not there.
If the records outnumber the greatest total, or the last page leads on, each total must be met by its own pages. Otherwise the totals are taken for those of one listing that changed as it was fetched. An empty page past the end is not counted.

**What failed first.** The first attempt passed the check's cases. Reading it showed that it would refuse a whole listing that ends in an empty page with no number.
Seeded downloads in 14 styles, of one listing or two, then showed that a second listing could lack its first page. No more of the whole ones are refused than before.

**Test.** New cases of `EveryRowCountsTest.onlyDifferentRecordsMakeUpAListing` and `aListingWithEveryRecordLoads`. Each new case of the first fails without its fix. The check's script passes on a real server.

**Checked.** An independent check imported the 4 files that showed it, their 3 controls and 13 more into a real server. All whole listings loaded, and all partial ones but one were refused. Two first pages with 100 records each, the same total of 150 and no links still load, 3 times of 3.

**What remains.** Where two listings that state no total are joined, the pages of one can stand in for those that the other lacks, as can the empty last page of a listing that counts from 0 for its lost page 0. A whole page whose `count` is the size asked for, and over its `total`, needs `--allow-partial`.
Pages with no numbers or offsets, whose records happen to make up a total that they share, pass for one listing. A `totalSize` with no word on pages beside it counts as bytes if it is 16 or more for each record.

**Cost.** Joined pages take up to three sets of 8-byte digests while they are checked, where they took one. Pages that state only their numbers are now parsed twice too.
