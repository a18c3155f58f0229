# JSON numbers were rewritten

**How it showed.** `"time": 1790000000.25` was refused, and the attribute 0.0005 became `5.0E-4`.

**Cause.** Numbers went through a `double`.

**Fix.** They are read as decimals, and spelt without an exponent. A twin went with it: under `--decimal-mark ,` the JSON number 1.234 was learnt as 1234.

**What failed first.** The test of damaged files found that `3E+136261605916` throws an exception of another class when read as a decimal. It is now damage like any other.

**Test.** `JsonFractionsTest`, which failed 2 of 2 before, `EveryRowCountsTest` and `HistoryMeaningTest`.

**Attempts to break it.** An independent check imported 18 other files. Times held. A number inside a list of objects still got an exponent, as did an attribute in a CSV cell of JSON or in a request's body. These are mended, with cases in `EveryRowCountsTest`. `-0.0` becomes `0.0`.

**Cost.** An attribute written `7.0` is now `7.0`, as from CSV, where it was `7`.
