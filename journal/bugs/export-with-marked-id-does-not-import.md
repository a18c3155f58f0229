# One id, "//" and a no-break space, made a whole export fail to import

**Found by** an independent check on real processes, with `adb4a9b2:lab/bugs/operating/export_with_marked_id_does_not_import.py`.

**How it showed.** The import exited with 1, "ids must not be empty", and named no line.

**Cause.** The check for rows that were commented out took the mark off and looked up the rest, which was empty.

**Fix.** An id that is nothing but a mark has no twin to look up. The tests' registry now refuses a bad id in a look-up, as a server does.

**Test.** `MarkedIdsTest.anExportOfMarkedIdsImportsBack`.
