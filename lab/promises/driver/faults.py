"""Faults that the cluster must survive with no operator."""

import contextlib
import random
import resource
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator
from time import sleep
from typing import Any

import city
from driver.api import Api
from driver.cluster import Cluster, java, url
from driver.health import Health
from driver.jobs import insist, together
from driver.network import FIELD
from driver.recorder import now
from events import Json, Row

MOST_GROUPS = 45
PEAK_PER_S = 3000


class Faults:
    def __init__(self, cluster: Cluster, api: Api, rows: dict[str, Row], seed: int) -> None:
        self.cluster, self.api, self.rows, self.random = cluster, api, rows, random.Random(seed)
        self.servers, self.network = cluster.servers, cluster.network
        self.claims = {name: threading.Lock() for name in [*self.servers, "field", "drain"]}
        self.health = Health(cluster, api)

    @contextlib.contextmanager
    def fault(self, name: str, servers: Iterable[int] = (), gentle: bool = False, **more: Any) -> Iterator[Json]:
        """A gentle fault excuses no failed answer. What the caller adds to the dictionary is saved with the fault."""
        t0 = now()
        self.cluster.note("began", name=name, servers=list(servers), **more)
        try:
            yield more
        finally:
            self.api.save("fault", name=name, servers=list(servers), gentle=gentle, t0=t0, t1=now(), **more)

    def others(self, *servers: int) -> list[int]:
        return [n for n in self.servers if n not in servers]

    # Faults of one server. Each takes the server and a length in seconds.

    def kill(self, n: int, length_s: float) -> None:
        with self.fault("kill", [n]):
            self.cluster.signal(n, "KILL")
            if not self.cluster.has_old_folder(n) or self.random.random() < 0.3:
                self.cluster.keep_folder(n)
            sleep(length_s)
            self.cluster.start(n)

    def restart(self, n: int, length_s: float) -> None:
        with self.fault("restart", [n]):
            self.cluster.signal(n, "TERM")
            sleep(length_s / 4)
            self.cluster.start(n)

    def pause(self, n: int, length_s: float) -> None:
        with self.fault("pause", [n]):
            self.cluster.signal(n, "STOP")
            sleep(length_s)
            self.cluster.signal(n, "CONT")

    def wipe(self, n: int, length_s: float) -> None:
        if self.health.bad_disk.acquire(blocking=False):
            with self.fault("wipe", [n]):
                self.cluster.signal(n, "KILL")
                self.cluster.wipe(n)
                sleep(length_s / 4)
                self.cluster.start(n)

    def old_folder(self, n: int, length_s: float) -> None:
        if self.cluster.has_old_folder(n) and self.health.bad_disk.acquire(blocking=False):
            with self.fault("old folder", [n]):
                self.cluster.signal(n, "KILL")
                self.cluster.put_back_old_folder(n)
                sleep(length_s / 4)
                self.cluster.start(n)

    def damage(self, n: int, length_s: float) -> None:
        if self.health.bad_disk.acquire(blocking=False):
            with self.fault("damage", [n]):
                self.cluster.signal(n, "KILL")
                self.cluster.damage(n, self.random)
                sleep(length_s / 4)
                self.cluster.start(n)

    def fail_writes(self, n: int, length_s: float) -> None:
        with self.fault("failing writes", [n]):
            self.cluster.limit_files(n, self.random.choice([0, 100_000]))
            sleep(length_s)
            self.cluster.limit_files(n, resource.RLIM_INFINITY)

    def stutter(self, n: int, length_s: float) -> None:
        """Pauses of about the length of a lease."""
        with self.fault("stutter", [n]):
            end = time.time() + length_s
            while time.time() < end:
                self.cluster.signal(n, "STOP")
                sleep(self.random.uniform(0.1, 0.9))
                self.cluster.signal(n, "CONT")
                sleep(self.random.uniform(0.05, 0.6))

    def kill_twice(self, n: int, length_s: float) -> None:
        """The second kill falls in its start or its catching up."""
        with self.fault("kill twice", [n]):
            for rest_s in self.random.uniform(1, 7), 0:
                self.cluster.signal(n, "KILL")
                self.cluster.start(n)
                sleep(rest_s)

    def reset_connections(self, n: int, length_s: float) -> None:
        rule = "meta l4proto tcp reject with tcp reset"
        self.cut(
            "reset connections", n, self.others(n) + [FIELD], length_s, percent=self.random.choice([1, 5]), rule=rule
        )

    def thin_link(self, n: int, length_s: float) -> None:
        rule = f"limit rate over {self.random.choice([30, 100, 300])} kbytes/second drop"
        self.cut("thin link", n, self.others(n), length_s, rule=rule)

    def cut_off(self, n: int, length_s: float) -> None:
        self.cut("cut off", n, self.others(n) + [FIELD], length_s)

    def cut_from_servers(self, n: int, length_s: float) -> None:
        self.cut("cut from servers", n, self.others(n), length_s)

    def cut_one_way(self, n: int, length_s: float) -> None:
        self.cut("cut one way", n, self.others(n), length_s, ways=[self.random.choice(["in", "out"])])

    def cut_from_one(self, n: int, length_s: float) -> None:
        self.cut("cut from one", n, [self.random.choice(self.others(n))], length_s)

    def cut_from_gateways(self, n: int, length_s: float) -> None:
        self.cut("cut from gateways", n, [FIELD], length_s, ways=self.random.choice([["in"], ["out"], ["in", "out"]]))

    def lose_packets(self, n: int, length_s: float) -> None:
        self.cut("lose packets", n, self.others(n) + [FIELD], length_s, percent=self.random.choice([3, 10, 30]))

    def cut(self, name: str, n: int, peers: list[int], length_s: float, **how: Any) -> None:
        with self.fault(name, [n], peers=peers, **how) as notes, self.network.cut(n, peers, **how):
            since = now()  # `nft` takes a while, both to make a cut and to end it.
            sleep(length_s)
            notes["in_force"] = since, now()

    # Other faults, and operations.

    def kill_all(self, length_s: float = 2) -> None:
        with contextlib.ExitStack() as claims:
            for n in self.servers:
                claims.enter_context(self.claims[n])
            with self.fault("kill all", self.servers):
                together(*[lambda n=n: self.cluster.signal(n, "KILL") for n in self.servers])
                sleep(length_s)
                for n in self.servers:
                    self.cluster.start(n)

    def kill_two(self, length_s: float) -> None:
        """On five servers, every group loses two of its voters at once."""
        dead = self.random.sample(self.servers, 2)
        with self.fault("kill two", dead):
            together(*[lambda n=n: self.cluster.signal(n, "KILL") for n in dead])
            sleep(length_s)
            for n in dead:
                self.cluster.start(n)
        self.health.heal()

    def outage(self) -> None:
        """All are down for long, and one of the metadata voters comes back on an empty disk."""
        n = int(
            self.random.choice(next(g for g in self.health.heal(0)["groups"] if g["holds"] == "map")["members"])[1:]
        )
        with self.fault("wipe", self.servers):
            together(*[lambda n=n: self.cluster.signal(n, "KILL") for n in self.servers])
            self.cluster.wipe(n)
            sleep(38)
            for n in self.servers:
                self.cluster.start(n)
        self.health.heal()

    def partition(self, length_s: float = 12) -> None:
        minority = self.random.sample(self.servers, len(self.servers) // 2)
        with self.fault("partition", minority), contextlib.ExitStack() as cuts:
            for n in minority:
                cuts.enter_context(self.network.cut(n, self.others(*minority)))
            sleep(length_s)

    def lose_gateway(self, length_s: float = 20) -> None:
        gateway, how = self.random.choice(city.GATEWAYS), self.random.choice(["kill", "pause", "cut-off"])
        with self.claims["field"], self.fault("gateway", gentle=True, gateway=gateway, how=how):
            self.cluster.tell_field(f"{how} {gateway}")
            sleep(length_s)
            self.cluster.tell_field("heal " + gateway)

    def kill_field(self, length_s: float = 3) -> None:
        with self.claims["field"], self.fault("field", gentle=True):
            self.cluster.kill_field()
            sleep(length_s)
            self.cluster.start_field()
            sleep(5)

    def pause_gateway(self, length_s: float = 12) -> None:
        gateway = self.random.choice(city.GATEWAYS)
        insist(lambda: self.api.operate("PATCH", "/v1/gateways/" + gateway, {"paused": True})[1], "pausing a gateway")
        with self.fault("paused gateway", gentle=True, gateway=gateway):
            sleep(length_s)
        insist(lambda: self.api.operate("PATCH", "/v1/gateways/" + gateway, {"paused": False})[1], "resuming a gateway")

    def storm(self, length_s: float = 0) -> None:
        with self.claims["field"], self.fault("storm", gentle=True):
            self.cluster.tell_field("storm")
        sleep(length_s)

    def herd(self) -> None:
        place = city.anywhere()

        def ask() -> None:
            for _ in range(500):
                lat, lon = city.near(place)
                self.api.search(
                    {
                        "kind": "bike-dock",
                        "lat": lat,
                        "lon": lon,
                        "radius": 200,
                        "gte": 5,
                        "confidence": 1,
                        "wait_ms": random.choice([0, 20]),
                        "fields": "id,label,reading",
                    }
                )

        with self.fault("herd", gentle=True):
            together(*[ask] * 10)

    def peak(self, length_s: float) -> None:
        with self.fault("peak", gentle=True, due=PEAK_PER_S * int(length_s), whole=0) as notes:
            words = *java("JavaPeak"), ",".join(map(url, self.servers)), str(PEAK_PER_S), str(int(length_s))
            notes["whole"] = int(subprocess.check_output(words, env={"HARBINGER_API_KEY": self.api.keys[1]}))

    def split(self, length_s: float = 0, count: int = 1) -> None:
        status = self.api.status(timeout_s=2)
        if status and len(status["groups"]) < MOST_GROUPS:
            with self.fault("split", gentle=True):
                self.api.operate("POST", "/v1/splits", {"count": count}, timeout_s=10)
        sleep(length_s / 4)

    def drain_for_a_while(self, length_s: float) -> None:
        """Keeps replicas moving."""
        if len(self.servers) > 3 and self.claims["drain"].acquire(blocking=False):
            n = self.random.choice(self.servers)
            with self.fault("drain", [n], gentle=True):
                self.api.operate("PATCH", f"/v1/servers/s{n}", {"draining": True})
                sleep(length_s + 3)
                self._drain(n, False)
            self.claims["drain"].release()

    def retire(self) -> None:
        """Drains a server while another dies, removes it, and adds it again."""
        if len(self.servers) > 3:
            n, other = self.random.sample(self.servers, 2)
            with self.fault("drain", [n], gentle=True):
                self._drain(n, True)
                sleep(self.random.uniform(0.2, 2))
                self.kill(other, 3)
                self.health.wait_for(
                    "drained", lambda status: any(s["state"] == "drained" for s in status["servers"]), 150
                )
            with self.fault("retire", [n]):
                self.cluster.signal(n, "TERM")
                insist(lambda: self.cluster.command("servers", "remove", f"s{n}"), "removing a drained server", 20)
                self.cluster.wipe(n)
                self.cluster.forget_folder(n)
                self.cluster.start(n)

    def stay_dead(self) -> None:
        if len(self.servers) > 3:
            n = self.random.choice(self.servers)
            sleep(20)  # To learn the usual rate of contacts.
            with self.fault("stay dead", [n]):
                self.cluster.signal(n, "KILL")
                self.health.wait_for(
                    "copied back",
                    lambda status: all(
                        f"s{n}" not in group["members"] and group["copies"] >= 3 for group in status["groups"]
                    ),
                    30 + 90,
                )
                self.cluster.start(n)

    def dead_and_restart(self, gap_s: float) -> None:
        """One server is dead, and another is killed and started at once."""
        dead, other = self.random.sample(self.servers, 2)
        with self.fault("dead and restart", [dead, other], gap_s=gap_s):
            self.cluster.signal(dead, "KILL")
            sleep(gap_s)
            self.cluster.signal(other, "KILL")
            self.cluster.start(other)
            sleep(12)
            with self.fault("one dead", [dead]):
                self.health.wait_for(
                    f"led without a server that died {'under' if gap_s < 10 else 'over'} 10 s before a restart",
                    lambda status: all(group["leader"] for group in status["groups"]),
                    40,
                )
            self.cluster.start(dead)

    def _drain(self, n: int, draining: bool) -> None:
        insist(lambda: self.api.operate("PATCH", f"/v1/servers/s{n}", {"draining": draining})[1], "a drain", 200)

    def kill_one(self, after_s: float) -> None:
        sleep(self.random.uniform(0.5, after_s))
        self.kill(self.random.choice(self.cluster.servers), 2)
