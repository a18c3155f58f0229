"""What the scripts in this folder share."""

import datetime
import sys
import time
import urllib.parse

import successor
from rig import Rig, until


class Lone(Rig):
    """A cluster of one server."""

    def __init__(self):
        super().__init__(1, "300m")

    def create(self):
        self.start(1)
        until(lambda: self.call("POST", "/v1/cluster")[0] in (200, 409), "the cluster's creation")
        self.heal()

    def restart(self):
        self.kill(1)
        self.start(1)
        self.heal()


def stamp(seconds=None):
    moment = datetime.datetime.fromtimestamp(time.time() if seconds is None else seconds, datetime.timezone.utc)
    return moment.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def quote(text):
    return urllib.parse.quote(text, safe="")


def give_up(*why):
    print("The set-up failed:", *why)
    raise SystemExit(2)


def run(rig, *words, **more):
    """Runs a command that must succeed."""
    code, said = rig.command(*words, **more)
    if code:
        give_up(words, code, said)
    return said


def load(rig, path, rows, **more):
    """A bulk call that must refuse nothing."""
    reply = rig.must("POST", path, rows, **more)
    if reply.get("refused"):
        give_up(path, reply["refused"][:3])
    return reply


def listing(rig, server=1, more=""):
    found, cursor = {}, ""
    while True:
        page = rig.must("GET", "/v1/sensors?limit=5000" + more + cursor, server=server)
        found.update((sensor["id"], sensor) for sensor in page["sensors"])
        if not page.get("next_cursor"):
            return found
        cursor = "&cursor=" + quote(page["next_cursor"])


def three_copies(rig, kinds):
    """Sets replicas=3. Gives a server, a kind whose shard it holds, and a kind whose shard it lacks."""

    def placed():
        members = {group["holds"]: group["members"] for group in rig.heal()["groups"] if group["holds"] in kinds}
        if any(len(some) != 3 for some in members.values()):
            return None
        return next(
            (
                (n, held, lacked)
                for n in rig.servers
                for held in kinds
                for lacked in kinds
                if f"s{n}" in members[held] and f"s{n}" not in members[lacked]
            ),
            None,
        )

    rig.must("PATCH", "/v1/settings", {"replicas": 3})
    return until(placed, "three copies")


def recover_on(rig, survivor):
    """Goes on without all other servers, which takes a rescue and a new cluster."""
    return successor.replace(rig, survivor, plain=len(rig.servers) > 3)


CONTROL = "--control" in sys.argv
DOCK = {"kind": "bike-dock", "reads_per_hour": 0, "lat": 51.5, "lon": 0.1}


def reading(id, value, when=None):
    """A line of a push. None stands for "out of service"."""
    return {"id": id, "taken_at": stamp(when), **({"out_of_service": True} if value is None else {"value": value})}


def search(rig, query="kind=bike-dock&gte=5", server=1):
    """The label, probability and value of each sensor in a complete answer."""
    answer = until(
        lambda: (a := rig.call("GET", "/v1/search?wait_ms=0&" + query, server=server)[1]).get("complete") and a,
        "an answer",
    )
    return {
        row["id"]: (row.get("label", "rejected"), row.get("probability"), (row.get("reading") or {}).get("value"))
        for row in answer["candidates"] + answer["rejected"]
    }


def verdict(faults):
    print("\n".join("BROKEN: " + fault for fault in faults) or "Held")
    raise SystemExit(1 if faults else 0)
