# A row that was commented out was registered

**How it showed.** `#d9,Closed,51.6,-0.12` registered `#d9`, and a comment with a quote swallowed the rows below it.

**Cause.** Only a comment of one cell was skipped, and only after splitting.

**Fix.** The CSV library now takes an unquoted `#` at the start of a line for a comment, before it splits. Indented comments, and those that a spreadsheet has quoted, count too. A header may still start with `#`, if no plain line is as good. The summary counts the comments. Exports have always quoted an id that starts with `#`.

**What failed first.** The first attempt passed.

**Test.** `CommentsTest`, which failed 4 of 4 before, and `EveryRowCountsTest`.

**Attempts to break it.** An independent check imported 29 other files. Rows behind `//`, `--`, `;` or `%` were registered, and are now refused, except in an export. Two indented comments with quotes swallowed the row between them, and a commented header in another order swapped the places below it; both files are now refused. Comments in JSON Lines are counted, and may start with `#`. `EveryRowCountsTest` has the cases. Its case of a later `#id,lon,lat` expected the swap to be ignored, and now expects the refusal.

**A second attempt.** Another independent check tried 19b62442 against one real server. Names that start with `--` load, unless the name is the first column; then the row is refused, with exit 3. It registered 1,498 sensors, 13 of them with awkward ids or text, exported them in the four formats with this command and with that of aa481e6, and gave each export to a dry import. Seven of the eight came back unchanged. It found two faults, and confirmed both by a real import:

- Under `name,id,lat,lon`, the row `#1 Mill St,m5,51.5,-0.12` is skipped as a comment, with exit 0, though its id has no `#`. The summary counts it, and quotes mend it. aa481e6 loads such a row.
- The CSV export of aa481e6 does not come back whole. The ids `//x2`, `;x3`, `% x4`, `# x5` and `/*x` are refused, with exit 3, and the id `'// q` makes a new sensor `// q`. Its other three formats do come back. That is [mended](old-export-refused.md).

**The second fix.** `#1 Mill St,m5,51.5,-0.12` is also the row of "1 Mill St", commented out, so neither skipping nor taking it is safe. Where the first column is free text, a line that starts with `#` and no space, and has the cells of a row, is now a refused row.
The message gives both ways on: a space after the `#`, or quotes round the cell. A line that starts with a coordinate, a time or an id is still a comment.

**Its test.** `EveryRowCountsTest.aNameInTheFirstColumnMayStartWithAHash` was expected to fail, and asked that the row be taken, which would register a row that is commented out. It now asks that the row be refused by its id, and that each way on works. Its four cases fail without the fix.
An independent check read the new test, and found it as strict on the bug.

**What remains.** An unquoted name that starts with `#` and a space, or with `##`, is a comment by the manual's rule. It is skipped with exit 0, and the summary counts it.

**Checked.** An independent check gave 2d5ba659 four files with a name first, in dry runs against one real server. `#1 Mill St`, alone or with an address of two lines, and the name `#` were refused by their id. `# 1 Mill St` was skipped and counted, as the manual says.

**Cost.** An unquoted id such as `#7` in the first column is now a comment. The summary says so. Where a name comes first, `#Closed,d9,...` makes the exit code 3, and stops a gateway that reads it as its devices, until a space follows the `#`.

**Outcome.** A line that starts with `#` and no space, and has the cells of a row, is now refused whatever its first column, until [`--comment`](../declared-imports.md) says what it is.
