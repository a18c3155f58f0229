# Some wrong files cannot be told from good ones

**How it showed.** Independent checks, while they tested the fixes to import. Each case was noted under "What remains" in the file named below, and had no test. Each loads with exit 0, in aa481e6 too, but for the name, which aa481e6 takes.

| The file | Is also | What goes wrong | What was tried |
|---|---|---|---|
| Broke off between two rows, or two gzip parts, and states no total | A shorter file | Rows are missing | [ragged-rows](ragged-rows.md), [joined gzip](joined-gzip-loads-in-part.md) |
| Broke off in its last cell, and left it as long as any above, or a word of its column, or between doubled quotes | A file with no last line break | One value is short | [ragged-rows](ragged-rows.md) |
| Has a name first that starts with `#` and a space | A row commented out as the manual says | The row is skipped, and counted | [commented-rows](commented-rows.md) |
| Joins pages of two listings whose numbers or totals fit one; lacks page 0 and ends in an empty page; or has only a large `totalSize` | One whole listing | Rows are missing | [missing-pages-add-up](missing-pages-add-up.md) |
| Is another feed with the same ids, names and gateway, within 1 km | A new survey of places | Sensors are moved | [overlapping-feeds](overlapping-feeds.md) |
| States a hemisphere only in a title that is not English | A file with any other title | The sign is wrong | [hemisphere-in-header](hemisphere-in-header.md) |
| States its unit only in a remark: after a number, as `(IN)` after an unknown word, or by an unknown name | A file with a remark on something else | Values are learnt unconverted | [known units](known-unit-in-remark-missed.md), [inches](in-taken-for-inches.md) |

**Cause.** In the first five rows, the bytes are those of a good file, so no reader can tell. The last two need free text to be understood. Each wider rule for that has refused good files, as the last file named shows.

**Fix.** None.

**Test.** Each of the 15 tests of `LookalikeFilesTest` is expected to fail.

**Checked.** Not yet.

**Outcome.** These are now [stated limits](../declared-imports.md) in the manual, each with what to do, and `LookalikeFilesTest` is gone. `--expect-rows` catches missing rows, and `--comment none` takes a name that starts with `# `. A unit after a number, or `(IN)`, now makes the import ask for `--convert`.
