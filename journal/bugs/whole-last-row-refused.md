# Whole files lost their last row

**How it showed.** It was measured as a cost of [the fix to cut rows](ragged-rows.md): a CSV file of 1 KiB or more with no last line break often had its last row refused. aa481e6 loads such files.
An independent check also read that the manual's advice, `echo >> FILE`, spoils a file in UTF-16. It spoils a gzipped one too.

**Cause.** The reader judged the last cell by the cells above it alone, without knowing whether a cut could do harm.

**Fix.** It now hands such a row on as doubtful, and the row is taken where no cut can store a value that matters:

- It would change nothing in a registered sensor. So a file that was loaded before, also by aa481e6, loads again.
- Its last cell is not used: a `url`, a column that `--attributes` leaves out, or a column of a history that says nothing of the reading. A cell that may be a hemisphere, or that `--where` looks at, is used.
- The cell is a `POINT (…)` with its closing bracket.
- The cell is a coordinate with six decimals, so that lost ones are worth 11 cm at most. It must have the degrees of the row above, since a lost exponent would change them, and no row above may end in a letter.

The message and the manual advise a text editor.

Measured as before, on 300 stations of Paris, ended in each of the last 200 rows, at every byte of the last cell:

| Last column | Cuts | Stored | Of 200 whole files of new sensors, the last row refused before | Now |
|---|---|---|---|---|
| `capacity` | 398 | 0 | 2 | 2 |
| `lon` | 3,054 | 1,457, at most 7 cm off | 140 | 2 |
| `name` | 5,523 | 0 | 200 | 200 |

**What failed first.** The first attempt passed.

**Test.** Ten new cases of `LastCellTest` fail without the fix. Its other new cases are cut files that must still be refused.

**Checked.** An independent check imported nine files with no whole last line break into a real server with 1bc00374. Three whole ones, of which one was in UTF-16, and one cut in a `url`, gave every row. Five that were cut in a coordinate, a hemisphere or a name stored nothing of that row.

**What remains.** A new or changed sensor whose last cell is a kept text with no quotes, or a number shorter than one above it, is still refused until the line break is added. Those bytes are also a cut file.

**Cost.** A file that broke off in such a cell lacks its later rows with exit 0, as one that broke off between two rows does. The summary names the row. One more look-up for a doubtful row.

**Outcome.** The last line break is [optional again](../declared-imports.md), and these rules are gone.
