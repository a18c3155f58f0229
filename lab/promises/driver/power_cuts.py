"""Long stops of all servers."""

from time import sleep

from driver.api import Api, sensor_path
from driver.faults import Faults
from driver.jobs import insist, together
from driver.recorder import now
from events import Json

LONG_STOP_S = 36  # A stop that is this long counts as a reboot.
ROW = {"kind": "parking-bay", "lat": 0.5, "lon": 0.5, "reads_per_hour": 0}
SEARCH = "/v1/search?kind=bike-dock&gte=1&wait_ms=0&lat=51.5&lon=-0.12&radius=300"


def ask_while_it_waits(api: Api, n: int, length_s: float, *paths: str) -> list[Json]:
    """Searches and writes on a server that must serve neither, for this long after it has begun to listen."""
    insist(lambda: api.http.call("GET", "/readyz", server=n)[0]["status"] > 0, "starting a server")
    requests: list[tuple[str, str, Json | None]] = [("PUT", sensor_path("unsaved"), ROW)]
    requests += [("GET", path, None) for path in (SEARCH, *paths)]
    until, tries = now() + length_s * 1000, []
    while now() < until:
        for request in requests:
            exchange, reply = api.operate(*request, server=n, timeout_s=2)
            tries.append({"request": request[:2], "reply": reply, **exchange})
        sleep(0.5)
    return tries


def cut_power(faults: Faults) -> None:
    """One of the metadata's voters stays away. The rest go on, unless it has a vote in a group of three."""
    cluster, api = faults.cluster, faults.api
    groups = faults.health.heal(0)["groups"]
    name = faults.random.choice(next(group for group in groups if group["holds"] == "map")["members"])
    absent, before = int(name[1:]), api.operate("GET", "/v1/settings")[0].get("generation")
    needing = [group["holds"] for group in groups if name in group["members"] and len(group["members"]) <= 3]
    with faults.fault("power cut", cluster.servers):
        together(*[lambda n=n: cluster.signal(n, "KILL") for n in cluster.servers])
        sleep(LONG_STOP_S)
        for n in faults.others(absent):
            cluster.start(n)
        asked = faults.random.choice(faults.others(absent))
        for attempt in ask_while_it_waits(api, asked, 30) if "map" in needing else ():
            api.save("waiting", since="a power cut", **attempt)
        faults.health.wait_for("led after a power cut", lambda status: is_led_without(status, name), 60)
        done = cluster.command("servers", "recover")
        cluster.start(absent)
    faults.health.heal()
    cluster.note(
        "plain recovery",
        needed=bool(needing),
        done=done,
        generations=[before, api.operate("GET", "/v1/settings")[0].get("generation")],
    )


def is_led_without(status: Json, absent: str) -> bool:
    """Whether every group that can spare this server has a leader. None can if the metadata cannot."""
    stuck = [group for group in status["groups"] if absent in group["members"] and len(group["members"]) <= 3]
    return any(group["holds"] == "map" for group in stuck) or all(
        group["leader"] or group in stuck for group in status["groups"]
    )


def freeze(faults: Faults) -> None:
    """All servers are paused for long. They all wake, so no operator is needed."""
    together(*[lambda n=n: faults.pause(n, LONG_STOP_S) for n in faults.servers])
    faults.health.heal()
