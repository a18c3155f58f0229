# A feature with no id took its row number

**How it showed.** A feature whose `station_id` was null got its own `id`, 2, and so replaced station 2.

**Cause.** The feature's id stood in row by row.

**Fix.** `JsonIds` keeps a file to one source of ids. The stand-in counts only if no record has a proper id; if the first lacks one, an extra pass finds out. A GBFS station with `id` but no `station_id` had the same fault.

**What failed first.** The first attempt passed.

**Test.** `MissingFeatureIdTest`, which failed 2 of 2 before, and `EveryRowCountsTest`.

**Attempts to break it.** An independent check imported 18 other files. If `station_id` was null in every feature, row numbers still stood in; those rows are now refused. So are ids such as `NULL` and `#N/A`, which were registered. `EveryRowCountsTest` has the cases.

**A second attempt.** Another independent check tried 19b62442 against one real server. The ids `NA-12`, `NULL-1`, `NaN7`, `none2` and `N/A-3` pass a dry run, and `NA` and `NULL` come back from an export in each format, also from one by aa481e6. A true id `NA`, as for Naples, is refused in a plain CSV file, with exit 3, where aa481e6 takes it. The message names no way out, and `'NA` registers a sensor with the apostrophe in its id.

**The second fix.** `NA` may be either, so the row is still refused, but the message names a way on that works in every format and needs no editing: `--allow-id NA`. `EveryRowCountsTest.aWordForAMissingValueIsAnIdOnRequest` has CSV and JSON, and fails if the option is not heeded.

**Checked.** An independent check gave 2d5ba659 a CSV and a GeoJSON file with `--allow-id NA`, in dry runs against one real server. `NA` was taken in both, also with `--id-prefix`. The rows with `NULL` and with a null `station_id` were still refused.

**Cost.** GeoJSON whose ids are the features' own is parsed twice as often. Not timed.
