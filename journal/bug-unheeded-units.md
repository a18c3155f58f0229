# Stated units and conversions were passed over

**How it showed.** `--convert cm=0.01` on a file without a unit learnt 341 m. So did `value (cm NAP)` and a `unit_symbol` column. The manual's `F=0.5556-17.78` did nothing.

**Cause.** Nothing checked that a rule was used, and a remark counted only if it was exactly a known unit.

**Fix.** A rule that applies to no row fails the import, as does a `--where` value that no row has. A unit is found among the words of a remark or a name, in more kinds of column, and in the envelope of a JSON document. For a continuous kind, a remark that is neither a unit nor a word such as "mean" must be named by a rule. Two units that disagree are refused.

**What failed first.** An older test gave a conversion to files without that unit. It now gives it to the one that has it.

**Test.** `UnheededUnitsTest`, which failed 6 of 6 before, and 13 new cases of `HistoryMeaningTest`.

**Attempts to break it.** An independent check imported 134 other histories into a real server. Over 40 taught a wrong value: a factor in the brackets (`0.01 m`), a unit as the first word of a name, in a column with a foreign name, in a parameter's text, in a second row under the header, in a title, nested in a JSON envelope, or stated for only some rows. Fourteen good ones were newly refused, such as `(mNAP)`, `(15 min)` and JSON with its unit after its list. These are now read or refused with advice, and are in `HistoryMeaningTest`. Finding a unit after the list takes one more pass over a JSON document.

**What remains.** The names `level_cm_per_gauge` and `level_cm2026` are not understood, and so count as stating no unit.

**Cost.** A header such as `value (site 4)` now needs `--convert`.
