# A row that was commented out was registered

**How it showed.** `#d9,Closed,51.6,-0.12` registered `#d9`, and a comment with a quote swallowed the rows below it.

**Cause.** Only a comment of one cell was skipped, and only after splitting.

**Fix.** The CSV library now takes an unquoted `#` at the start of a line for a comment, before it splits. Indented comments, and those that a spreadsheet has quoted, count too. A header may still start with `#`, if no plain line is as good. The summary counts the comments. Exports have always quoted an id that starts with `#`.

**What failed first.** The first attempt passed.

**Test.** `CommentsTest`, which failed 4 of 4 before, and `EveryRowCountsTest`.

**Attempts to break it.** None yet.

**Cost.** An unquoted id such as `#7` in the first column is now a comment. The summary says so.
