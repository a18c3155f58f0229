# Kelvin and ppbv in a comment were passed over

**How it showed.** An independent check, on a real server, had histories under `# NO2 (ppbv)` and `# Temp [K]` learnt unconverted, with exit 0. aa481e6 does the same.

**Cause.** Neither unit was known.

**Fix.** Import knows kelvin, `ppbv`, `ppmv`, `nmol/mol`, `umol/mol` and "parts per billion" or "million". A bare `K`, like `C`, counts only where a bracket or a word such as "in" announces it.
The advice for a temperature was a factor alone, which cannot be right. It now gives the factor and the offset, as in `--convert 1-273.15`.

**What failed first.** The first attempt passed.

**Test.** Ten new cases of `HistoryMeaningTest` fail without the fix.

**Checked.** An independent check imported 32 histories into a real server with 1bc00374. Of 13 in another unit, ten were refused, while `# T/K`, `# air_temperature_K` and `# NO2 in nmol mol-1` still loaded unconverted. Of 19 sound ones, three that aa481e6 loads now need `--convert 1`: those with `uncertainty (K)`, `in Kelvin Hall` and `Readings in K Street`.

**Cost.** `# Values (K)` stops a history of any kind that is not in kelvin, until it is given `--convert`.
