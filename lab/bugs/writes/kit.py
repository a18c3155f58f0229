"""What the scripts in this folder share: pushes, and one sensor's row."""

import datetime
import sys
import time


CONTROL = "--control" in sys.argv


def iso(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat(timespec="milliseconds")


def need(holds, *what):
    if not holds:
        print("The set-up failed:", *what)
        raise SystemExit(2)


def push(rig, id, value, at=None, **more):
    """A value of None is "out of service"."""
    line = {
        "id": id,
        "taken_at": iso(at or time.time()),
        **({"out_of_service": True} if value is None else {"value": value}),
    }
    return rig.must("POST", "/v1/readings", [line], **more)


def register(rig, id, kind="bike-dock", lat=51.5, lon=-0.12, **more):
    return rig.must(
        "PUT", "/v1/sensors/" + id, {"kind": kind, "lat": lat, "lon": lon, "attributes": {"id": id}, **more}
    )


def row(rig, id, query="gte=5&wait_ms=0", kind="bike-dock", **more):
    """The sensor's row in a complete answer. A rejected one has the label "rejected"."""
    answer = rig.must("GET", f"/v1/search?kind={kind}&where.id={id}&{query}", **more)
    rows = answer["candidates"] + [{**one, "label": "rejected"} for one in answer["rejected"]]
    need(answer["complete"] and len(rows) == 1, answer)
    return rows[0]
