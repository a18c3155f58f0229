"""Waits for the cluster to heal, and records how long that took."""

import random
import threading
from collections.abc import Callable
from time import sleep

import city
from driver.api import Api
from driver.cluster import Cluster
from driver.jobs import GaveUp, insist
from driver.recorder import now
from events import Json, Row

GIVE_UP_S = 200
ASKS_AFTER_S = 45


def asks_for_plain_recovery(problems: list[Json]) -> bool:
    return any(problem["action"].endswith("harbinger servers recover") for problem in problems)


class Health:
    def __init__(self, cluster: Cluster, api: Api) -> None:
        self.cluster, self.api, self.servers = cluster, api, cluster.servers
        self.bad_disk = threading.Lock()  # The promises allow one at a time, until the cluster has healed.

    def heal(self, rest_s: float = 4) -> Json:
        t0, status = now(), None
        while now() - t0 < GIVE_UP_S * 1000:
            self.cluster.revive()
            asked = now()
            if all(
                self.api.http.call("GET", "/readyz", server=n, timeout_s=2)[0]["status"] == 200 for n in self.servers
            ):
                status = self.api.status()
                if status and status["health"] == "healthy":
                    self.cluster.note("heal", healed=True, took_s=round((asked - t0) / 1000, 1), t0=t0, t1=now())
                    self.cluster.damaged = None
                    if self.bad_disk.locked():
                        self.bad_disk.release()
                    self.read_back()
                    sleep(rest_s)
                    return status
            if now() - t0 > ASKS_AFTER_S * 1000 and self._recover_if_asked():
                t0 = now()
            sleep(0.5)
        self.cluster.note("heal", healed=False, problems=(self.api.status() or {}).get("problems"), t0=t0, t1=now())
        raise GaveUp("the cluster did not heal")

    def _recover_if_asked(self) -> bool:
        """Tells metadata that waits to go on, if `status` asks. That breaks P50, and excuses nothing."""
        problems = (self.api.status(timeout_s=3) or {}).get("problems", [])
        if asks_for_plain_recovery(problems):
            self.cluster.note("needed an operator", problems=problems[:3])
            return self.cluster.command("servers", "recover")
        return False

    def read_back(self) -> dict[str, Row]:
        found = {}
        for first in range(0, len(city.EVERY), 2000):
            found.update(insist(lambda: self.api.look_up(city.EVERY[first : first + 2000]), "a look-up"))
        return found

    def wait_for(
        self, what: str, holds: Callable[[Json], object], limit_s: float, servers: list[int] | None = None
    ) -> bool:
        """Asks for the status until it fits, and records how long that took."""
        t0, status, held = now(), None, False
        while not held and now() - t0 < limit_s * 1000:
            sleep(0.5)
            status = self.api.status(server=random.choice(servers or self.cluster.running()))
            held = bool(status and holds(status))
        self.cluster.note(
            "wait",
            what=what,
            held=held,
            took_s=round((now() - t0) / 1000, 1),
            problems=status and status["problems"][:3],
            t0=t0,
            t1=now(),
        )
        return held
