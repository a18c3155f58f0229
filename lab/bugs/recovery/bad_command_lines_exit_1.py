#!/usr/bin/env python3
"""Six bad command lines exit with 1, which stands for a failure, and not with 2.

Promise: P150 (docs/reference/commands.md: 2 if "the command line could not be understood").

Steps: run commands that lack a needed argument, or have two that exclude each other.
Expected: 2, as for the lines of --control, which the parser refuses itself. Got: 1.

Cause: these commands check their arguments with a Refusal, which Main treats like a server's.
How often: 2 of 2 runs.
"""

from common import CONTROL, Cluster, verdict

LINES = (
    ["sensors put x", "no-such-command"]
    if CONTROL
    else [
        "restore",
        "restore b.jsonl.gz --abandon",
        "search",
        "keys put k",
        "gateways put g --address 127.0.0.1:1",
        "credentials revoke server",
    ]
)

with Cluster(1) as rig:
    results = {line: rig.command(*line.split()) for line in LINES}
    verdict([f"`{line}` exits with {code}: {said}" for line, (code, said) in results.items() if code != 2])
