# Stated units and conversions were passed over

**How it showed.** `--convert cm=0.01` on a file without a unit learnt 341 m. So did `value (cm NAP)` and a `unit_symbol` column. The manual's `F=0.5556-17.78` did nothing.

**Cause.** Nothing checked that a rule was used, and a remark counted only if it was exactly a known unit.

**Fix.** A rule that applies to no row fails the import, as does a `--where` value that no row has. A unit is found among the words of a remark or a name, in more kinds of column, and in the envelope of a JSON document. For a continuous kind, a remark that is neither a unit nor a word such as "mean" must be named by a rule. Two units that disagree are refused.

**What failed first.** An older test gave a conversion to files without that unit. It now gives it to the one that has it.

**Test.** `UnheededUnitsTest`, which failed 6 of 6 before, and 13 new cases of `HistoryMeaningTest`.

**Attempts to break it.** An independent check imported 134 other histories into a real server. Over 40 taught a wrong value: a factor in the brackets (`0.01 m`), a unit as the first word of a name, in a column with a foreign name, in a parameter's text, in a second row under the header, in a title, nested in a JSON envelope, or stated for only some rows. Fourteen good ones were newly refused, such as `(mNAP)`, `(15 min)` and JSON with its unit after its list. These are now read or refused with advice, and are in `HistoryMeaningTest`. Finding a unit after the list takes one more pass over a JSON document.

**A second attempt.** Another independent check ran dry imports of 32 histories with 19b62442 and with aa481e6 against one real server. The 13 of earlier bug reports had the same exit codes under both. Of its own 19, `cm` in the header, in a row of units, in a commented one, and in the title "Levels in cm" each refused the file. It found these:

- Under the title `LEVELS IN CM`, a river's 152 is taken as metres with exit 0, since a word in capitals is never a unit there. So it is under the two comments `# Levels in cm` and `# Gauge zero (m): 80.1`, since any mention of the kind's unit ends the doubt. Real imports confirmed both, and `GAGE HEIGHT, FEET` passed a dry run. aa481e6 does no better.
- Good files in metres that aa481e6 loads are refused for `# Gauge at Ft. Collins`, "Gauge at the foot bridge" and `# Rainfall (mm) is in another file`. The message offers a factor, or `--convert 1`.

**The second fix.** A mention of the kind's unit no longer ends the doubt. Reading the code showed more ways in which a remark's unit was hidden, and they are mended too: after the 400th character, after a name that ends in a digit (`PM2.5 mg/m3`),
behind a factor (`in 0.01 m`), in capitals or as a single word after "units:" or a bracket (`(CM)`, `(in)`), and as the values' own unit of another quantity ("values are in ppb").
`Ft.` before a name and "foot" before a noun are no units, unless a word such as "in" or "stage" announces them. `level_cm_per_gauge` and `level_cm2026` are in centimetres.

**Its tests.** `HistoryMeaningTest.aRemarkInTheKindsUnitDoesNotHideTheValuesOwn`, no longer expected to fail, `aUnitThatOnlyARemarkStatesNeedsAFactor` and `aRemarkThatStatesNoOtherUnitIsPassedOver`. Some cases of each fail without the fix; the others guard what held before.

**Checked.** An independent check gave 50 histories with remarks to 2d5ba659 and aa481e6 in dry runs, and confirmed two faults by real imports. Good files are refused as inches for `# Values in °C` or `# Readings in %`, which the second fix caused. Seven remarks with a known unit are still passed over, among them `# Units: mg m-3`, `# unit: 'cm'` and `# Level/cm`.

**What remains.** Prose is not understood. "Rainfall (mm) is in another file" and "Gauge in Ft. Collins" still refuse a file of levels until it is given `--convert 1`. A unit that the import does not know is not noticed in a remark.

**Cost.** A header such as `value (site 4)` now needs `--convert`. So does a file whose values state no unit, and whose remarks name both the kind's and another of that quantity.

**Outcome.** Titles and comments are [no longer interpreted](../declared-imports.md). The name of a unit in one makes the import ask for `--convert`.
