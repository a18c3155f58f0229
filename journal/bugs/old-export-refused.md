# The CSV export of 0.1.0 did not load whole

**How it showed.** An independent check of [the fix to comments](commented-rows.md) imported an export that aa481e6 had written. The ids `//x2`, `;x3`, `% x4`, `# x5` and `/*x` were refused, and the id `'// q` made a new sensor `// q`.
That fix had caused it, and it was never released.

**Cause.** Import began to doubt rows that start like a comment, and export to put an apostrophe before such text. An export does not name its release, so the older ones were read by the newer rule.

**Fix.** Export guards exactly what 0.1.0 guards. Under a header with an export's fields, only `#` marks a comment, and exports have always quoted that. In other files, an apostrophe before a comment's mark is taken off the first cell alone.
Two twins were found by reading the code: an exported id that starts with U+FEFF and `#` was skipped, and a name with two lines like rows refused the file.

**What failed first.** The first attempt passed.

**Test.** `RoundTripTest.theFirstReleasesExportOfIdsLikeCommentsLoadsWholeAndIsWrittenAlike` and `anExportedNameMayHaveLinesLikeRows`, and one case of `EveryRowCountsTest`. All three fail without the fix.
The jar of aa481e6 also exported 40 seeded registries of awkward ids, names and attributes, the largest of 10,102 sensors, in all four formats. Of those 160 files, 17 did not come back unchanged before, and all do now.

**Checked.** An independent check registered 649 sensors with random awkward ids, names and attributes on one real server, and exported them with the command of aa481e6 in all four formats. Dry imports with 2d5ba659 found all 649 unchanged in each, and the two commands wrote the same CSV.

**Cost.** A row that someone comments out of an export with `//` is byte for byte that of a sensor whose id starts so, and is registered. A CSV export by a build between the two fixes gives such text back with its apostrophe.
