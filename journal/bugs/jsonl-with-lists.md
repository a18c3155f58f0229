# JSON Lines with a list loaded nothing

**How it showed.** A first record with `"features": []` gave "0 rows" and exit 0. With entries, those were taken for the rows.

**Cause.** Any object with a list of that name was a document.

**Fix.** An object with all the required fields of its own is a record. A lone object whose list holds whole records is still a document. In a stream of documents, a value with no list is a refused row. A file that yields no row fails.

**What failed first.** `DeviceList` had a check of its own for an empty file, which this replaces.

**Test.** `JsonLinesWithListsTest`, which failed 3 of 3 before, and `EveryRowCountsTest`.

**Attempts to break it.** An independent check imported 26 other files. Records that were printed over several lines, or whose first was damaged or over 64 KB, still gave their lists' items as sensors. Such a file is now refused, with the advice to make one array of it. Records in a list of another name were dropped unnamed, and are now counted as skipped. `EveryRowCountsTest` has the cases.

**Cost.** Importing the export of an empty cluster now fails.
