"""What the scripts in this folder share."""

import datetime
import os
import sys
import time

import rig as rigs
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
