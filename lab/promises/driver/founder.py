"""A small cluster of its own, which grows from one server. Servers then start on folders that know too little."""

import os
from time import sleep

from driver.api import Api
from driver.cluster import Cluster
from driver.jobs import insist
from driver.network import Network
from driver.power_cuts import ask_while_it_waits
from driver.recorder import Recorder, now
from driver.switches import Switches
from driver.transport import Http

SERVERS = [1, 2, 3, 4]
FOUNDER, *LATER = SERVERS
PATIENCE_MS = 90_000
ROW = {"kind": "bike-dock", "lat": 51.5, "lon": -0.12, "reads_per_hour": 0}
SEARCH = "/v1/search?kind=bike-dock&gte=1&wait_ms=0"


class Founder:
    def __init__(self, folder: str, network: Network, recorder: Recorder, heap: str) -> None:
        folder = os.path.join(folder, "founder")
        own = Recorder(folder, "driver")  # The run's own record takes only the outcomes.
        self.save = recorder.save
        self.cluster = Cluster(folder, [FOUNDER], network, own, heap)
        self.api = Api(own, Http([FOUNDER], Switches(1)), self.cluster.token)

    def run(self) -> None:
        try:
            self._grow()
            self._return_on_the_first_folder()
            self._join_beside_a_removed_seed()
        finally:
            self.cluster.close()

    def _grow(self) -> None:
        self.cluster.create()
        insist(lambda: self.cluster.command("create"), "creating a cluster of one")
        insist(lambda: self.api.write("early", ROW), "a write")
        self.cluster.signal(FOUNDER, "TERM")
        self.cluster.keep_folder(FOUNDER)
        self.cluster.servers = SERVERS  # These are the seeds of each start from now on.
        self.cluster.start(FOUNDER)
        self._ask(FOUNDER, "it was given seeds", 12)
        insist(lambda: self.cluster.command("servers", "recover"), "telling the founder to go on", 3)
        for n in LATER:
            self.cluster.start(n)
        self._await_health()
        insist(lambda: self.api.write("late", ROW), "a write")

    def _return_on_the_first_folder(self) -> None:
        self.cluster.signal(FOUNDER, "KILL")
        self.cluster.put_back_old_folder(FOUNDER)
        with self.cluster.network.cut(FOUNDER, LATER):
            self.cluster.start(FOUNDER)  # At once, since not even a short stop vouches for a folder.
            self._ask(FOUNDER, "its first folder was put back", 30)
        self._await_answer(FOUNDER, "its seeds answer")
        self._await_health()

    def _join_beside_a_removed_seed(self) -> None:
        wiped, removed = LATER[:2]
        self.cluster.signal(removed, "KILL")
        insist(lambda: self.cluster.command("servers", "remove", f"s{removed}"), "removing a server")
        self._await_health()
        self.cluster.signal(wiped, "KILL")
        self.cluster.wipe(wiped)
        self.cluster.start(wiped, seeds=[removed])  # The others call it, but an earlier cluster could do that too.
        self._ask(wiped, "it is empty and its seed is silent", 15)
        self.cluster.signal(wiped, "KILL")
        self.cluster.start(wiped)
        self._await_answer(wiped, "it has a running seed beside a removed one")

    def _ask(self, n: int, since: str, length_s: float) -> None:
        for attempt in ask_while_it_waits(self.api, n, length_s, "/readyz"):
            self.save("waiting", since=since, **attempt)

    def _await_health(self) -> None:
        def is_healthy() -> bool:
            status, running = self.api.status(), len(self.cluster.running())
            return (
                status is not None
                and status["health"] == "healthy"
                and all(group["copies"] == running for group in status["groups"])
            )

        insist(is_healthy, "healing the founder's cluster", 180)

    def _await_answer(self, n: int, since: str) -> None:
        t0, answer = now(), None
        while not (answer and answer["complete"]) and now() - t0 < PATIENCE_MS:
            sleep(0.2)
            _, answer = self.api.operate("GET", SEARCH, server=n, timeout_s=2)
        self.save("rejoined", since=since, answer=answer, t0=t0, t1=now())
