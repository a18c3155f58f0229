# JSON Lines with a list loaded nothing

**How it showed.** A first record with `"features": []` gave "0 rows" and exit 0. With entries, those were taken for the rows.

**Cause.** Any object with a list of that name was a document.

**Fix.** An object with all the required fields of its own is a record. A lone object whose list holds whole records is still a document. In a stream of documents, a value with no list is a refused row. A file that yields no row fails.

**What failed first.** `DeviceList` had a check of its own for an empty file, which this replaces.

**Test.** `JsonLinesWithListsTest`, which failed 3 of 3 before, and `EveryRowCountsTest`.

**Attempts to break it.** None yet.

**Cost.** Importing the export of an empty cluster now fails.
