"""What the scripts in this folder share."""

import datetime
import glob
import os
import sys
import time

import rig as rigs
import successor
from rig import BASE, Rig, until

CONTROL = "--control" in sys.argv
NEW = rigs.HARBINGER
DOCK = {"kind": "bike-dock", "reads_per_hour": 0, "lat": 51.5, "lon": 0.1}
SEARCH = "/v1/search?kind=bike-dock&gte=5&wait_ms=0&reject_below=0"


class Cluster(Rig):
    """A rig that can have one server, and whose servers can start at another port. Two sides that have both moved are cut apart."""

    def __init__(self, servers, heap="300m"):
        super().__init__(servers, heap)
        self.ports = {}

    def create(self):
        for n in self.servers:
            self.start(n)
        until(
            lambda: self.call("POST", "/v1/cluster", server=self.servers[0])[0] in (200, 409), "the cluster's creation"
        )
        self.heal(self.servers[0])

    def start(self, n, *more, seeds=None):
        def address(i):
            return f"127.0.0.1:{self.ports.get(i, BASE + 10 + i)}"

        named = ",".join(f"s{i}={address(i)}" for i in (self.seeds if seeds is None else seeds))
        self._spawn(
            n,
            "index",
            "--name",
            f"s{n}",
            "--data",
            f"data{n}",
            "--address",
            address(n),
            "--http",
            f"127.0.0.1:{BASE + n}",
            *(["--seed", named] if named else []),
            *more,
        )

    def heal(self, server=1):
        return until(
            lambda: (s := self.status(server)).get("health") == "healthy"
            and len(s["servers"]) == len(self.servers)
            and s,
            "health",
        )

    def full_copies(self, server=1):
        until(lambda: all(g["copies"] == min(5, len(self.servers)) for g in self.heal(server)["groups"]), "all copies")

    def status(self, server=1):
        return self.call("GET", "/v1/status", server=server, timeout=15)[1]

    def listening(self, *servers):
        for n in servers:
            until(lambda: self.call("GET", "/healthz", server=n)[0], f"s{n} to listen")

    def run(self, *words, **more):
        code, said = self.command(*words, **more)
        if code:
            give_up(words, code, said)
        return said

    def command(self, *words, server=1):
        code, said = super().command(*words, server=server)
        return code, "\n".join(line for line in said.splitlines() if not line.startswith("Picked up"))

    def read(self, name):
        with open(f"{self.folder}/{name}") as file:
            return file.read().strip()

    def write(self, name, text):
        with open(f"{self.folder}/{name}", "w") as file:
            file.write(text)

    def lose_a_shard(self, prepare):
        """On four servers. `prepare` gets the kind whose shard will survive, and the kind whose shard will not. Gives the survivor."""
        kinds = ["bike-dock", "air-monitor", "river-gauge"]

        def placed():
            members = {group["holds"]: group["members"] for group in self.heal()["groups"] if group["holds"] in kinds}
            return all(len(some) == 3 for some in members.values()) and next(
                (
                    (n, held, lacked)
                    for n in self.servers
                    for held in kinds
                    for lacked in kinds
                    if f"s{n}" in members[held] and f"s{n}" not in members[lacked]
                ),
                None,
            )

        self.must("PATCH", "/v1/settings", {"replicas": 3})
        survivor, kept, lost = until(placed, "three copies")
        prepare(kept, lost)
        time.sleep(2)
        others = [n for n in self.servers if n != survivor]
        self.kill(*others)
        time.sleep(3)
        successor.replace(self, survivor, plain=True)
        return survivor

    def rows(self, server=1, search=SEARCH):
        """The rows of a complete answer to an app with no key, by id; or None."""
        answer = self.call("GET", search, server=server, headers={}, timeout=15)[1]
        return {row["id"]: row for row in answer["candidates"]} if answer.get("complete") else None

    def push(self, id, value, when=None, **more):
        reply = self.must("POST", "/v1/readings", [{"id": id, "value": value, "taken_at": stamp(when)}], **more)
        if reply.get("refused"):
            give_up(reply)
        return reply


def use_build(path):
    rigs.HARBINGER = path


def stamp(seconds=None):
    moment = datetime.datetime.fromtimestamp(time.time() if seconds is None else seconds, datetime.timezone.utc)
    return moment.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def give_up(*why):
    print("The set-up failed:", *why)
    raise SystemExit(2)


def within(seconds, test):
    """The first true result, or None."""
    end = time.time() + seconds
    while time.time() < end:
        if result := test():
            return result
        time.sleep(0.3)
    return None


def verdict(faults):
    print("\n".join("BROKEN: " + fault for fault in faults) or "Held")
    raise SystemExit(1 if faults else 0)


class OldCluster(Cluster):
    """Created by the build in OLD_HARBINGER, which stays in use until `use_build(NEW)`."""

    def __enter__(self):
        if not os.environ.get("OLD_HARBINGER"):
            give_up("it needs an earlier release in OLD_HARBINGER")
        use_build(os.path.abspath(os.environ["OLD_HARBINGER"]))
        return super().__enter__()

    def create(self):
        self.seeds = self.servers if len(self.servers) > 1 else []
        Rig.create(self)


class Clocks(Cluster):
    """The first three servers' wall clocks start `AHEAD_S` ahead. Needs libfaketime."""

    AHEAD_S = 120
    KINDS = ("bike-dock", "parking-bay", "air-monitor", "river-gauge")

    def start(self, n, *more):
        libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") + glob.glob(
            "/usr/lib*/faketime/libfaketimeMT.so.1"
        )
        if not libraries:
            give_up("it needs libfaketime")
        self.set_clock(n, self.AHEAD_S if n <= 3 else 0)
        os.environ.update(
            LD_PRELOAD=libraries[0],
            FAKETIME_TIMESTAMP_FILE=f"{self.folder}/clock{n}",
            FAKETIME_CACHE_DURATION="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            FAKETIME_FORCE_MONOTONIC_FIX="0",
        )
        super().start(n, *more)
        del os.environ["LD_PRELOAD"]

    def set_clock(self, n, ahead_s):
        self.write("next", f"+{ahead_s}\n")
        os.replace(f"{self.folder}/next", f"{self.folder}/clock{n}")

    def put_clocks_right(self):
        for n in (1, 2, 3):
            self.set_clock(n, 0)
            time.sleep(6)

    def read_in_each_shard(self):
        self.start_gateway({"read-" + kind: 1 for kind in self.KINDS})
        self.must(
            "POST",
            "/v1/sensors",
            [{**DOCK, "id": "read-" + kind, "kind": kind, "gateway": "g", "reads_per_hour": 30} for kind in self.KINDS],
        )
        for kind in self.KINDS:
            until(
                lambda: self.call("GET", f"/v1/search?kind={kind}&gte=1&confidence=1")
                and self.contacts["read-" + kind],
                "a read",
            )

    def push_in_each_shard(self):
        self.must("POST", "/v1/sensors", [{**DOCK, "id": kind, "kind": kind} for kind in self.KINDS])
        self.must(
            "POST",
            "/v1/readings",
            [{"id": kind, "value": 1, "taken_at": stamp(time.time() + self.AHEAD_S)} for kind in self.KINDS],
        )
        self.pushed = time.time()

    def too_young(self):
        true_age = time.time() - self.pushed
        rows = [
            until(lambda: self.rows(1, f"/v1/search?kind={kind}&gte=0&wait_ms=0&reject_below=0"), "an answer")[kind]
            for kind in self.KINDS
        ]
        print(f"After {true_age:.0f} s:", [(row["label"], row.get("age_s")) for row in rows])
        return [
            f"{row['id']} is a {row['label']} with age_s {row['age_s']}, after {true_age:.0f} s"
            for row in rows
            if row.get("age_s") is not None and row["age_s"] < true_age - 10
        ]
