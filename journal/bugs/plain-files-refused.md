# Plain files that 0.1.0 loads were refused

**How it showed.** Reading the code, and then importing 244 made-up files with the code of aa481e6 and with today's. Most of the differences are ambiguous files, whose refusal the journal records as a cost. These are not, and were never released:

- A row added by hand to a file whose other rows end in blank, unnamed cells; and a stray separator after a row's last coordinate.
- A last page that says `"has_more": false`, and still has a cursor for later changes.
- Every row beside a column such as `lat_index`, or a `lat_ref` that holds another coordinate.
- A history under `value (Micrograms/cubic meter (LC))`, which was said to be in metres.

**Cause.** Each check of this release was wider than its bug: every row needed one count of cells, any link outweighed a flag, any name with `ind` or `ref` held a hemisphere, and a header's unit was read word by word.

**Fix.** A row may differ in its padding if it fills the last named column, no row uses an unnamed one, and either it has no padding or that column is a coordinate. A missing or extra cell cannot leave it so. `has_more`, `has_next` or `is_last` outweighs a link in its own document. `index` and `indoor` are no indicators, and a fraction is no hemisphere. "Per cubic metre" is joined in headers and cells as it is in remarks, which also makes `CO in mg per m3` count.

**What failed first.** The first rule for padding took a row that lacked a cell, where an unnamed last column held data. Reading it showed that before it was committed.

**Test.** Seven new cases of `EveryRowCountsTest`, and `HistoryMeaningTest.aHeaderMaySpellOutItsCubicMetre`, fail without the fix. The other new cases are shifted or partial files that must still be refused.

**Checked.** An independent check imported a file of each of the four kinds into a real server with 1bc00374, and all loaded. Two shifted rows were refused, and so were three first pages with a link onward beside a nested `has_more` or `is_last` about something else. A hand-added last row with neither padding nor a line break, and rows whose `lat_ref` is `48.0`, are still refused; and the row `z,48,81,`, with a decimal comma and no longitude, loads at 48, 81, as in aa481e6.

**Cost.** None.
