# Two first pages with the same total load as whole (open)

**How it showed.** A tester found it on a real server, in an attempt to break [missing-pages-add-up](bug-missing-pages-add-up.md). Two joined pages, each with `"total": 150`, 100 stations and no link, loaded with exit 0. So 100 of 300 stations were missing in silence.

**Cause.** More records than the total pass for one listing that grew while it was fetched, unless its last page leads on.

**What was tried.** Refusing every count that is no multiple of the total also refused a good file of `aListingWithEveryRecordLoads`, whose total is only on its first page. Not tried: refusing only when every page states the total.

**Test.** `EveryRowCountsTest.theFirstPagesOfTwoListingsWithOneTotalAreRefused`, expected to fail.
