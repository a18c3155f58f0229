# A known unit in a comment was passed over

**How it showed.** An independent check, on a real server, had histories learnt unconverted, with exit 0, under `# Units: mg m-3`, `# Unit of measure: ppb`, `# unit: 'cm'`, `# Level/cm`, `# Stage (ft-NAVD88)`, `# Level [cm+NAP]` and `# UOM: FT`. aa481e6 does the same.

**Cause.** A remark was cut into words at spaces and a few marks, so a unit was split in two or left joined to its neighbour. Few words announced one.

**Fix.** `Units.asWords` first makes each unit one word: it joins "per cubic metre" and degrees in their spellings, and splits off a datum. Quotes end a word, and a slash or hyphen does after a quantity's name only, which leaves `uS/cm`, `dd/mm/yyyy` and addresses alone.
"Unit of measure", "UOM" and some translations announce a unit. ppb and ppm count against a kind in ug/m3, unless the remarks name its own unit too.

**What failed first.** The first attempt refused `The 'foot' of the hill`, `PPM visit` and `cmod`. Made-up titles showed that before it was committed.

**Test.** New cases of `HistoryMeaningTest.aUnitThatOnlyARemarkStatesNeedsAFactor`, of which 13 fail without the fix. The check's script passes on a real server.

**Checked.** An independent check imported the 7 files that showed it and their 2 controls into a real server, and all were refused. Of 17 more remarks with another unit, 15 were refused. `# NO2 (ppbv)` and `# Temp [K]` were learnt unconverted, 3 times of 3.

**What remains.** A unit after a number, as in the check's `# Gauge 4711 cm`, is taken for an amount, like "zero at 350 cm". Remarks are free text, so other wordings may be missed too.

**Cost.** A history in ug/m3 whose remarks name only ppb, for something else, needs `--convert 1`.
