# An invisible mark at the edge of an id made a second sensor

**Found by** an independent check on real processes, with `adb4a9b2:lab/bugs/inputs/csv-invisible-mark-in-id.py`.

**How it showed.** A file was joined from two parts, each with a byte-order mark. The import exited with 0, left d2 unchanged, and made a twin whose id began with the mark.

**Cause.** The mark was dropped only from headers.

**Fix.** The rule for rows that are commented out now covers these marks too, in every format (`MarkedIds`). The row is refused, with the cause named, unless the id is registered as written or given to `--allow-id`.
An export is believed unless the registry has the unmarked sensor at that place.

Dropping the marks was the other choice. But an id may truly have one, as the twins of earlier imports do. Their exports would then not come back unchanged, and their next import would make a twin the other way round.

**Cost.** Such a row must be mended in the file.

**Test.** `MarkedIdsTest`.
