# A trial in JSON failed every query that it did not judge

**How it showed.** In a rehearsal of the benchmark. With `trial --format json` at 300 queries a second, of which 200 are judged, 30% failed after 5 s, in three spells of three. aa481e6 failed none. Only the lab was wrong, and no app.

**Cause.** The lab cuts the rows out of JSON answers that nobody judges, to spare its own cores. The fix that makes the Java client refuse an answer with lost rows made it refuse these. No test sent more queries than it judged.

**Fix.** `Skimming` passes on a summary that counts no row which it lacks. An answer of one page with a large scope is passed on whole, since the report needs its size.

**What failed first.** Nothing.

**Test.** `SkimmingTest`. Seven of its eight cases fail without the fix.

**Checked.** An independent check ran one trial with `--format json`, on one server with 10,000 sensors, at 300 queries a second. None of 6,006 queries failed, nor any in two further spells of 8 s, in JSON and gzip.

**Cost.** None to the product.
