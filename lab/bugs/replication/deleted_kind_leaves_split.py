#!/usr/bin/env python3
"""A kind that is deleted while its shards are divided ahead of a load leaves half a split behind, for good.

Promises: P50 (docs/known-issues.md: healthy within 90 s, with no operator), P55 (docs/operating/monitoring.md:
`status` names the remedy), P46 (docs/sensors/import.md: the listing has every sensor) and P63
(docs/operating/backup.md: a live backup).

Steps: three servers with default settings. Put a kind. Delete it through s3, while s1 gets `POST
/v1/kinds/noise/expected`, the call with which `import` and `restore` begin. Repeat until the two meet. Put the kind
again, register 20 sensors, restart every server, and register them again. What s3 sends to the others takes 150 ms,
which widens the race; DELAY_MS=0 takes that out. With --control, `expected` ends before the deletion begins.

Expected: a deleted kind has no groups, and a new kind of that name takes sensors.
Got: the deletion gets a 200, but one group of the kind stays. The cluster stays `degraded`: "a split or move under
way. Nothing; it finishes by itself". In that group's range, each registration of the new kind gets a 503 after 30 s.
From then on `backup` fails for the whole cluster, as can a page of `GET /v1/sensors`. Those sensors cannot be
removed (503), so the kind cannot be deleted (409). Restarting every server changes nothing. Before any such
registration, putting and deleting the kind again removes the group, and `servers recover` does not.

Cause: KindRemoval.deletion deletes the groups that it has seen, and MetadataCache.write compares only those entries.
Presplit.nextSplits ignores that the kind is closed or doomed, and writes only the child's new entry, so both writes
apply. If Split.prepare began while the parent was there, it marks the child as created, again comparing only the
child. Split.finish then calls the deleted parent for ever: isMisplaced is false without a parent.
ShardCalls.tryWrite takes the child's range for sealed by the kind's name, so intents there never finish, and every
reader that meets one waits for it.

How often: 3 of 3 runs, each at the fourth try. With no delay, on a busy machine, 1 of 2 runs (1 of 21 tries).
"""

import os
import queue
import random
import socket
import subprocess
import sys
import threading
import time

from rig import BASE, HARBINGER, Rig

CONTROL = "--control" in sys.argv
DELAY = float(os.environ.get("DELAY_MS", 150)) / 1000
NOISE = {"family": "continuous", "unit": "dB", "min": 0, "max": 140}
PLACES = [(random.uniform(51.4, 51.6), random.uniform(-0.3, -0.1)) for _ in range(200)]
EXPECTED = {"sensors": 50_000, "lats": [lat for lat, _ in PLACES], "lons": [lon for _, lon in PLACES]}


def beside(task, *arguments, **more):
    thread = threading.Thread(target=task, args=arguments, kwargs=more, daemon=True)
    thread.start()
    return thread


def carry(source, sink, delay):
    line = queue.Queue()

    def deliver():
        try:
            while (item := line.get())[1]:
                time.sleep(max(0, item[0] - time.time()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    beside(deliver)
    try:
        while data := source.recv(65536):
            line.put((time.time() + delay, data))
    except OSError:
        pass
    line.put((0, b""))


def slow_link(port):
    listener = socket.create_server(("127.0.0.2", port))
    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        beside(carry, near, far, DELAY)
        beside(carry, far, near, 0)


class Cluster(Rig):
    """What s3 sends to the others takes DELAY to arrive: its hosts file leads it through slow_link."""

    def start(self, n, *more):
        with open(f"{self.folder}/hosts{n}", "w") as file:
            file.write(f"127.0.0.{2 if n == 3 and DELAY else 1} localhost\n")
        address = {i: f"{'127.0.0.1' if i == 3 else 'localhost'}:{BASE + 10 + i}" for i in self.servers}
        seeds = ",".join(f"s{i}={address[i]}" for i in self.servers)
        with open(f"{self.folder}/{n}.log", "a") as log:
            self.processes[n] = subprocess.Popen(
                [
                    HARBINGER,
                    "index",
                    "--name",
                    f"s{n}",
                    "--data",
                    f"data{n}",
                    "--address",
                    address[n],
                    "--http",
                    f"127.0.0.1:{BASE + n}",
                    "--seed",
                    seeds,
                    "--threads",
                    "4",
                    *more,
                ],
                cwd=self.folder,
                stdout=log,
                stderr=log,
                env={**os.environ, "JAVA_OPTS": f"-Xmx{self.heap} -Djdk.net.hosts.file=hosts{n}"},
            )


def leftovers(rig):
    return [group for group in rig.must("GET", "/v1/status")["groups"] if "noise" in str(group)]


def put_and_delete(rig, expect_after=None):
    """Gives the time that the deletion took."""
    rig.must("PUT", "/v1/kinds/noise", NOISE)
    expecting = threading.Timer(
        expect_after or 0, rig.call, ["POST", "/v1/kinds/noise/expected", EXPECTED], {"timeout": 10}
    )
    if expect_after is not None:
        expecting.start()
        if CONTROL:
            expecting.join()
    began = time.time()
    rig.must("DELETE", "/v1/kinds/noise", server=3)
    took = time.time() - began
    if expect_after is not None:
        expecting.join()
    return took


for n in (1, 2):
    beside(slow_link, BASE + 10 + n)
with Cluster(3, heap="400m") as rig:
    end, tries = time.time() + 60, 0
    while time.time() < end:
        tries += 1
        usual = put_and_delete(rig)
        put_and_delete(rig, max(0, usual - random.uniform(DELAY, 3 * DELAY or usual)))
        if all(leftovers(rig) and not time.sleep(0.5) for _ in range(10)):
            break
    print(f"After {tries} tries, the kind's groups are:", leftovers(rig))

    faults = []
    rig.must("PUT", "/v1/kinds/noise", NOISE)
    began = time.time()

    def register():
        replies = {}

        def put(i):
            sensor = {"kind": "noise", "lat": PLACES[i][0], "lon": PLACES[i][1], "reads_per_hour": 0}
            replies[i] = rig.call("PUT", f"/v1/sensors/meter{i}", sensor)

        for thread in [beside(put, i) for i in range(20)]:
            thread.join()
        return {i: reply for i, reply in replies.items() if reply[0] != 200}

    if refused := register():
        print(f"{len(refused)} of 20 registrations failed. Restarting every server")
        rig.kill(*rig.servers)
        for n in rig.servers:
            rig.start(n)
        while rig.call("GET", "/v1/kinds/noise")[0] != 200 and time.time() < began + 120:
            time.sleep(1)
    if refused := refused and register():
        id = f"meter{min(refused)}"
        faults.append(f"{len(refused)} of 20 registrations still fail: {refused[min(refused)]}")
        ways_out = [("DELETE", "/v1/sensors/" + id), ("DELETE", "/v1/kinds/noise"), ("GET", "/v1/sensors")]
        threads = [beside(lambda way: print(*way, str(rig.call(*way))[:250]), way) for way in ways_out]
        threads.append(beside(lambda: print("backup:", rig.command("backup", "saved.backup"))))
        for thread in threads:
            thread.join(45)
    while (status := rig.must("GET", "/v1/status"))["health"] != "healthy" and time.time() < began + 100:
        time.sleep(1)
    if status["health"] != "healthy":
        faults.append(f"after {time.time() - began:.0f} s the cluster is {status['health']}: {status['problems']}")
    print("\n".join("BROKEN: " + fault for fault in faults) or "The kind works, and the cluster is healthy")
    sys.exit(1 if faults else 0)
