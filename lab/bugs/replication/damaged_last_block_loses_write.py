#!/usr/bin/env python3
"""A bit that flips in the last block of two logs of five loses an acknowledged write, with no warning and no operator.

Promises: P4 and P5 (docs/reference/guarantees.md), within "Few disks are bad at once": in a group of five, two disks
may be damaged, "the others may lag or be down", and damage need only show through a checksum, as it does here.

Steps: five servers. Two are paused for a second, and the other three save and acknowledge a push. The power is cut.
On two of those three, one bit flips in the log's last block. The third has a sound disk, and boots a few seconds
after the rest.
Expected: the shard waits for that server, and then shows the push. It does so with --control, which flips the bit
one block earlier.
Got: the four go on without the push and give complete answers with the earlier reading and a lower seq. The sound
server then joins, and its copy of the push is overwritten. The cluster is healthy, and no log mentions damage.

Cause: LogRecovery.readSegment takes bad bytes at the end for a torn write, cuts them off and marks no replica as
incomplete (SyncMarks are kept only for a lone voter). So such a disk is an unrecognised old copy, and
Survey.isQuorumWithOneOldDisk allows for only one of those. journal/restart-gate.md says that the difference "hardly
matters for safety", which was so with three voters.
How often: every run (3 of 3).
"""

import datetime
import os
import struct
import sys
import time

from rig import Rig, until

CONTROL = "--control" in sys.argv
SEARCH = "/v1/search?kind=bike-dock&gte=0&wait_ms=0&reject_below=0"


def push(rig, server, value):
    now = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
    reply = rig.must("POST", "/v1/readings", [{"id": "d", "value": value, "taken_at": now}], server=server)
    if reply["refused"]:
        print("The set-up failed:", reply)
        sys.exit(2)


def shown(rig, server):
    """The reading in a complete answer, or None."""
    answer = rig.call("GET", SEARCH, server=server, timeout=15)[1]
    return answer["candidates"][0].get("reading") if answer.get("complete") else None


def flip_a_bit(folder, block):
    """Flips one bit in the payload of a block of the log. docs/internals/storage.md has the framing."""
    path = folder + "/" + max(name for name in os.listdir(folder) if name.startswith("log-"))
    data = bytearray(open(path, "rb").read())
    ends, at = [], 0
    while at < len(data):
        at += 16 + struct.unpack_from(">i", data, at + 4)[0]
        ends.append(at)
    data[ends[block] - 1] ^= 1
    open(path, "wb").write(data)


with Rig(5, heap="400m") as rig:
    rig.must("PUT", "/v1/sensors/d", {"kind": "bike-dock", "reads_per_hour": 0, "lat": 51.5, "lon": 0.1})
    push(rig, 1, 1)
    time.sleep(3)
    rig.heal()
    groups = rig.must("GET", "/v1/status")["groups"]
    late = int(next(group for group in groups if group["holds"] == "bike-dock")["leader"][1:])
    others = [n for n in rig.servers if n != late]
    # Any two will do as laggards. Those that lead the least hold the push up the least.
    others.sort(key=lambda n: sum(group["leader"] == f"s{n}" for group in groups))
    lagging, damaged = others[:2], others[2:]

    for n in lagging:
        rig.signal(n, "STOP")
    push(rig, late, 17)
    before = until(lambda: shown(rig, late), "the reading", 3)
    rig.kill(*rig.servers)
    print("Acknowledged, and shown before the power cut:", before)

    for n in damaged:
        flip_a_bit(f"{rig.folder}/data{n}", -2 if CONTROL else -1)
    for n in others:
        rig.start(n)
    for n in others:
        until(lambda: rig.call("GET", SEARCH, server=n, timeout=15)[0], f"s{n} to listen")
    end, without = time.time() + 20, None
    while time.time() < end and not (without := shown(rig, others[0])):
        time.sleep(0.3)
    print(f"Before s{late} is back:", without or "no complete answer")

    rig.start(late)
    rig.heal()
    after = [until(lambda: shown(rig, n), "a complete answer") for n in rig.servers]
    print("With all five back and healthy:", after)
    if any(reading["value"] != 17 for reading in after + [without] * bool(without)):
        print("BROKEN: the acknowledged push is lost, and seq went back")
        sys.exit(1)
    print("Held")
