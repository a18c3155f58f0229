# One valid id, "//" and a no-break space, makes a whole export, in any format, fail to import (open)

An independent check found it on real processes, and `lab/bugs/operating/export_with_marked_id_does_not_import.py` shows it. The cause comes from reading the code.

**Promise:** P46 (every format imports back unchanged).

**Steps:** register "d1" and that id (with --control, "//a"). Export, and import the file. Got: exit 1, "ids must not be empty", with no line named, even with --allow-replace.

**Cause:** CommentedIds.note strips the mark and looks up the rest, which is empty here. The look-up's refusal ends the import.

**What was tried.** No fix yet. The script is expected to fail.
