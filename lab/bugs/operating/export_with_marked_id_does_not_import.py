#!/usr/bin/env python3
"""One valid id, "//" and a no-break space, makes a whole export, in any format, fail to import.

Promise: P46 (every format imports back unchanged).

Steps: register "d1" and that id (with --control, "//a"). Export, and import the file.
Got: exit 1, "ids must not be empty", with no line named, even with --allow-replace.

Cause: CommentedIds.note strips the mark and looks up the rest, which is empty here. The look-up's refusal ends the
import.
"""

from restores import CONTROL, DOCK, Lone, load, run, verdict

with Lone() as rig:
    load(rig, "/v1/sensors", [{**DOCK, "id": id} for id in ("d1", "//a" if CONTROL else "//\u00a0")])
    run(rig, "export", "--out", "e.jsonl")
    code, said = rig.command("import", "e.jsonl", "--allow-replace")
    verdict([said] if code else [])
