# A commented row was registered if its id was guarded, quoted or not ASCII

**How it showed.** An independent check, on a real server, commented rows out of a cluster's own export. `--'01646500`, `--école`, `//"#7"`, `// // paris` and `%% paris` became new sensors. With the name moved to the first column, `//Main St` renamed one.

**Cause.** `--` counted only before an ASCII letter or digit, and other marks only once. The id behind a mark kept its quotes. Any first cell under an export's names was trusted as an id.

**Fix.** `--` counts before any other character, marks may repeat, and the id is unquoted before the registry is asked. A file counts as an export here only if the id is its first column.

**What failed first.** The first attempt passed.

**Test.** The six cases of `RoundTripTest.norDoesOneWhoseIdIsGuardedOrQuoted`, and `anExportWhoseNamesWereMovedToTheFrontIsAnOrdinaryFile`, fail without the fix. The check's script shows it no more on a real server.

**Checked.** An independent check ran the report's script on a real server with 1bc00374. Four rows were commented out in each of five ways, and none was registered.

**Cost.** A first cell such as `--?` or `%% a` needs an apostrophe before it.
