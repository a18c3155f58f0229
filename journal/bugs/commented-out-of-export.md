# A row commented out of an export was registered

**How it showed.** Reading the code: since [the fix for older exports](old-export-refused.md), `//paris,bike-dock,...` under an export's header made a new sensor `//paris`, as it does in aa481e6.

**Cause.** An export writes such an id as it is, so no row under its header was doubted.

**Fix.** A start that no export writes, such as `--` or an indented mark, is refused again. For the others the registry is asked before anything is sent: the row is refused if `paris` is there, of that kind and within 1 km, and `//paris` is not. `--allow-id` takes it.

**What failed first.** The first attempt passed.

**Test.** `RoundTripTest.aRowCommentedOutOfAnExportMakesNoNewSensor`, whose seven cases fail without the fix. `aTrueIdBesideItsUnmarkedTwinLoadsAgainOrOnRequest` guards the true ids.

**Checked.** An independent check commented the rows of 14 registered sensors out of a real server's export, with each of 22 marks, on 902762ad. The id `paris` was refused or skipped under 18 of them, and registered under `%`, `%% `, `// // ` and `//# `. `--'007`, `--é 1` and `//"#7"` were registered too, and with `name` as the first column a commented row renamed its sensor.

**What remains.** In a cluster that lacks `paris`, the row is byte for byte the export of a sensor `//paris`, which must load. `aRowCommentedOutOfAnotherClustersExportIsRefused` is expected to fail.
Likewise `# 1 Mill St,a,1,2`, a name that starts with `#` and a space, is byte for byte a row commented out in the manual's way. It stays a comment, which the summary counts.

**Cost.** Two look-ups for each 10,000 ids that start with such a mark.

**Outcome.** What remains is a [stated limit](../declared-imports.md) in the manual, and the expected failure is gone. `--comment //` skips such rows in any cluster.
