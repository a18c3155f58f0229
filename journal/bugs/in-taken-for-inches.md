# "Values in °C" was refused as inches

**How it showed.** An independent check, on a real server, imported histories headed `# Values in °C`, `# Readings in %`, `# Levels in "m"` and `# Wabash River (IN), levels in m`, each in its kind's own unit. All were refused, some with the advice `--convert 0.0254`, which would have spoilt them.
[The fix to units in remarks](unheeded-units.md) had caused it, and it was never released.

**Cause.** After a word such as "values", "in" counted as inches unless one of a few characters followed it.

**Fix.** The rule is turned round: "in" is inches only where it stands alone, as in `Stage (in)`, `Units: in` or `in in.`. `(IN)` needs a word such as "height" before it. `(c)` before a name or a year is a copyright, unless it follows a temperature.

**What failed first.** `Readings: in, out` was still refused. It was among some 150 made-up titles that were run through the code before and after.

**Test.** `HistoryMeaningTest.aRemarkInTheKindsOwnUnitStopsNothing`, and new cases of `aRemarkThatStatesNoOtherUnitIsPassedOver`. Nine cases fail without the fix. The check's script passes on a real server.

**Checked.** An independent check imported the 4 files that showed it and their 2 controls into a real server, and all loaded. So did 19 more histories with true or harmless remarks, such as `# Levels at Ft. Wayne, IN`. Four that state inches, such as `# Level in in`, were refused.

**Cost.** Inches that are stated only as `(IN)` after an unknown word go unnoticed.
