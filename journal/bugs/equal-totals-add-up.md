# Two first pages with the same total loaded as whole

**How it showed.** An independent check found it on a real server, in an attempt to break [missing-pages-add-up](missing-pages-add-up.md). Two joined pages, each with `"total": 150`, 100 stations and no link, loaded with exit 0. So 100 of 300 stations were missing in silence.

**Cause.** More records than the total passed for one listing that grew while it was fetched, unless its last page led on.

**Fix.** They no longer do if the last page states that total itself.

**What failed first.** Refusing every count that is no multiple of the total also refused a good file of `aListingWithEveryRecordLoads`, whose total is only on its first page.

**Test.** `EveryRowCountsTest.theFirstPagesOfTwoListingsWithOneTotalAreRefused` fails without the fix.

**Checked.** An independent check imported the same two pages twice on a real server, and both imports were refused. Of 28 other joined files, each imported twice, all 13 whole ones loaded and 9 of the 15 partial ones were refused. The other 6 loaded in part: in five the records reach a stated total or twice that, as two pages of 100 that both say "page 1 of 2" and `"total": 200` do, and in one the last page omits its total.

**Cost.** A listing that grows while every page keeps a stale total needs `--allow-partial`.
