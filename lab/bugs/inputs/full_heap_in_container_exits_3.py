#!/usr/bin/env python3
"""In a container, an `import` that runs out of heap still exits with 3, which says "refused some rows, and took the others".

Promise: docs/reference/commands.md, exit codes (3 and 137).

Steps: `import` of a good file with too small a heap, as process 1 of a PID namespace. That is how deploy/Dockerfile runs it,
since its entry point execs the JVM. --control runs it as an ordinary process. Needs `unshare`.

Cause: the launcher has the JVM run `kill -KILL %p`. Linux drops a SIGKILL that is sent to process 1 from inside its own
namespace, so the JVM goes on to ExitOnOutOfMemoryError, whose code is 3.
"""

import os
import subprocess
import sys

from rig import BASE, HARBINGER, Rig

with Rig(1) as rig:
    rig.add_gateway()
    with open(rig.folder + "/docks.csv", "w") as file:
        file.write("id,kind,gateway,lat,lon,name\n")
        file.writelines(f"d{n},bike-dock,g,51.5,{n * 1e-6:.6f},{'n' * 100}\n" for n in range(200_000))
    container = [] if "--control" in sys.argv else ["unshare", "--pid", "--fork", "--mount-proc"]
    environment = {
        "JAVA_OPTS": "-Xmx16m",
        "HARBINGER_TOKEN": rig.token,
        "HARBINGER_URL": f"http://127.0.0.1:{BASE + 1}",
    }
    done = subprocess.run(
        [*container, HARBINGER, "import", rig.folder + "/docks.csv"],
        env={**os.environ, **environment},
        capture_output=True,
        text=True,
    )
    said = done.stdout + done.stderr
    counts = rig.must("GET", "/v1/search?kind=bike-dock&gte=1&mode=count&wait_ms=0")["counts"]
    print(said[-400:], "\nexit", done.returncode, "with", counts["in_scope"], "of 200000 sensors loaded")
sys.exit(2 if "OutOfMemoryError" not in said else int(done.returncode == 3))
