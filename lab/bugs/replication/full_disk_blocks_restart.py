#!/usr/bin/env python3
"""After a power cut, one full disk of five stops a shard for good, though four sound servers run.

Promises: P52 and P54 (docs/reference/guarantees.md: "From four servers on, a power cut needs no operator, even if it
costs a server or a disk"), and docs/operating/runbooks/disk-full.md: "The cluster goes on while a majority of each
group's copies can be written".

Steps: five servers, a gateway and one searching app. The power fails, at the shard's leader 0.5 s later than at the
others, so its log is an entry longer. All five start again, the leader first, but its disk has no room for the copy
of the last log segment that a start makes (up to 40 MB; a limit on the size of files stands for that here).
Expected: the other four elect a leader, as they do if that server does not boot at all.
Got: the shard stays at "electing a leader". Every answer is incomplete and every write gets a 503, until the
operator frees the disk or kills that server. With --control the disk has room.

Cause: Gate.tell answers a survey although the log is stalled ("a bar that is too high is safe"). Survey.bar takes
that longest log for the bar, so the other four stay barred and may not stand. The only replica that is open may not
either, since Elections.mayStand refuses a stalled log. Each new survey finds the same bar.
How often: 3 of 4 cuts with reads under way, on five servers and on four (SERVERS=4). It tries up to three cuts.
"""

import datetime
import os
import resource
import sys
import threading
import time

from rig import Rig, until

CONTROL = "--control" in sys.argv
SERVERS = int(os.environ.get("SERVERS", 5))
SEARCH = "/v1/search?kind=bike-dock&gte=0&mode=count"


def push(rig, server, sensor, timeout=5):
    now = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
    return rig.call(
        "POST", "/v1/readings", [{"id": sensor, "value": 5, "taken_at": now}], server=server, timeout=timeout
    )[0]


def leader_of_docks(rig):
    groups = rig.must("GET", "/v1/status")["groups"]
    return int(next(group for group in groups if group["holds"] == "bike-dock")["leader"][1:])


def cut_power(rig, first_sensor):
    """Gives the server that was the last to lose power."""
    rig.heal()
    last = leader_of_docks(rig)
    rig.must(
        "POST",
        "/v1/sensors",
        [
            {"id": f"d{i}", "kind": "bike-dock", "gateway": "g", "lat": 51.5, "lon": i / 10000}
            for i in range(first_sensor, first_sensor + 1000)
        ],
    )
    cut, known = threading.Event(), len(rig.contacts)

    def use():
        while not cut.wait(0.05):
            rig.call("GET", "/v1/search?kind=bike-dock&gte=1&confidence=1&wait_ms=50&limit=10", server=last, timeout=5)
            push(rig, last, "d0")

    for _ in range(3):
        threading.Thread(target=use, daemon=True).start()
    until(lambda: len(rig.contacts) > known + 40, "some reads")
    for n in rig.servers:
        if n != last:
            rig.signal(n, "STOP")  # A machine that loses power closes no connection.
    time.sleep(0.5)
    rig.kill(*rig.servers)
    cut.set()
    return last


def works(rig, server):
    return rig.call("GET", SEARCH, server=server, timeout=15)[1].get("complete") and push(rig, server, "d1") == 200


with Rig(SERVERS, heap="400m") as rig:
    rig.start_gateway({f"d{i}": 5 for i in range(3000)})
    for attempt in range(3):  # A cut may find the leader with nothing to write.
        full = cut_power(rig, 1000 * attempt)
        sound = [n for n in rig.servers if n != full]
        log = max(name for name in os.listdir(f"{rig.folder}/data{full}") if name.startswith("log-"))
        room = resource.RLIM_INFINITY if CONTROL else os.path.getsize(f"{rig.folder}/data{full}/{log}") - 1
        rig.start(full)
        resource.prlimit(rig.processes[full].pid, resource.RLIMIT_FSIZE, (room, resource.RLIM_INFINITY))
        until(
            lambda: rig.processes[full].poll() is not None or rig.call("GET", "/readyz", server=full)[0],
            "the first to boot",
        )
        for n in sound:
            rig.start(n)
        for n in sound:
            until(lambda: rig.call("GET", SEARCH, server=n, timeout=15)[0] == 200, f"s{n} to answer")

        began = time.time()
        while not works(rig, sound[0]):
            if time.time() - began > 45:
                print(
                    f"BROKEN: 45 s after the start, with {len(sound)} sound servers running and only the disk of s{full} full:"
                )
                for n in sound:
                    print(f"  s{n}: complete = {rig.call('GET', SEARCH, server=n)[1].get('complete')}")
                print(rig.command("status", server=sound[0])[1])
                rig.kill(full)
                began = time.time()
                until(lambda: works(rig, sound[0]), "the cluster to go on without the full server", 60)
                print(f"With s{full} killed, the others went on after {time.time() - began:.1f} s")
                sys.exit(1)
            time.sleep(0.5)
        print(f"Held: answers are complete and writes are saved {time.time() - began:.1f} s after the start")
        rig.kill(full)
        rig.start(full)
