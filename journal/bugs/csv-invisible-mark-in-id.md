# An invisible mark at the edge of an id becomes part of the id, so the import silently makes a second sensor (open)

An independent check found it on real processes, and `lab/bugs/inputs/csv-invisible-mark-in-id.py` shows it. The cause comes from reading the code.

**Page:** docs/sensors/import.md: "To update the sensors, import the changed file." docs/reference/import-formats.md allows byte-order marks and joined files. A no-break space at the edge of a cell, and a byte-order mark before a second header, are dropped.

**Steps:** Docks d1 and d2 are registered. A file joined from two parts, each saved with a byte-order mark and only the first with a header, gives d2 a new capacity.

**Expected:** d2 is updated, or the row is refused.

**Got:** Exit code 0 and "1 created". d2 is unchanged, and a twin with the id U+FEFF d2 stands beside it.

**Cause:** CellText.isSpace knows neither U+FEFF nor U+200B. CsvRows drops U+FEFF only from headers, although JsonRows drops it from every line.

**What was tried.** No fix yet. The script is expected to fail.
