# A row that was commented out was registered

**How it showed.** `#d9,Closed,51.6,-0.12` registered `#d9`, and a comment with a quote swallowed the rows below it.

**Cause.** Only a comment of one cell was skipped, and only after splitting.

**Fix.** The CSV library now takes an unquoted `#` at the start of a line for a comment, before it splits. Indented comments, and those that a spreadsheet has quoted, count too. A header may still start with `#`, if no plain line is as good. The summary counts the comments. Exports have always quoted an id that starts with `#`.

**What failed first.** The first attempt passed.

**Test.** `CommentsTest`, which failed 4 of 4 before, and `EveryRowCountsTest`.

**Attempts to break it.** An independent check imported 29 other files. Rows behind `//`, `--`, `;` or `%` were registered, and are now refused; an export guards text that starts so. Two indented comments with quotes swallowed the row between them, and a commented header in another order swapped the places below it; both files are now refused. Comments in JSON Lines are counted, and may start with `#`. `EveryRowCountsTest` has the cases. Its case of a later `#id,lon,lat` expected the swap to be ignored, and now expects the refusal.

**Cost.** An unquoted id such as `#7` in the first column is now a comment. The summary says so.
