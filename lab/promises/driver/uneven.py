"""Stages for servers that are not alike: one is slow, or they stand in zones and at sites."""

from time import sleep

from driver import stages
from driver.faults import Faults
from driver.jobs import insist, together
from events import Json

ROUND_TRIP_MS = 30
LEAST_UPTIME_S = 35  # A server is not judged in its first half minute.


def zones_of(servers: list[int]) -> dict[int, str]:
    return {n: "abc"[place % 3] for place, n in enumerate(servers)}


def slow_server(faults: Faults) -> None:
    n = faults.random.choice(faults.servers)

    def is_spared(status: Json) -> bool:
        named = any(f"s{n} is slow" in problem["what"] for problem in status["problems"])
        return named and all(group["leader"] not in ("", f"s{n}") for group in status["groups"])

    sleep(LEAST_UPTIME_S)
    with faults.fault("slow", [n]):
        together(
            lambda: faults.cluster.throttle(n, 25),
            lambda: faults.health.wait_for("led without a slow server", is_spared, 15),
        )
    faults.health.heal()


def zones_in_turn(faults: Faults) -> None:
    """The first zone stays away until it counts as dead. The second goes as soon as the first is ready."""
    cluster = faults.cluster
    for zone, length_s in zip(faults.random.sample("abc", 2), (40, 15), strict=True):
        dead = [n for n in faults.servers if cluster.zones[n] == zone]
        with faults.fault("zone", dead):
            together(*[lambda n=n: cluster.signal(n, "KILL") for n in dead])
            sleep(length_s)
            for n in dead:
                cluster.start(n)
        _await_readiness(faults, dead)
    faults.health.heal()


def _await_readiness(faults: Faults, servers: list[int]) -> None:
    call = faults.api.http.call
    insist(lambda: all(call("GET", "/readyz", server=n)[0]["status"] == 200 for n in servers), "readiness", 120)


def sites(faults: Faults, length_s: float) -> None:
    """A third of the time is calm, and the rest is a mix of faults."""
    with faults.network.apart(zones_of(faults.servers), ROUND_TRIP_MS):
        sleep(length_s / 3)
        stages.mix(faults, 2 * length_s / 3)
