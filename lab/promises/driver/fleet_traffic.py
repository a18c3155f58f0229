"""What `--fleet` adds to a run: searches and pushes for the sensors of fleet.py, and writes by the Java client."""

import asyncio
import collections
import itertools
import multiprocessing
import random
import subprocess
import threading
import traceback
from typing import Any
from urllib.parse import urlencode

import fleet
from driver import write_proxy
from driver.api import Api, sensor_path
from driver.cellular import Cellular
from driver.cluster import Cluster, java, kill
from driver.devices import Devices
from driver.heartbeats import BeatingSource
from driver.jobs import Job, insist, together
from driver.recorder import Recorder, now, rfc_3339
from driver.sources import BROKER_PORT, GATEWAY_ADDRESS, Sources
from driver.switches import Switches
from driver.transport import Http
from events import Exchange, Query

Reading = tuple[
    str, int, int
]  # A sensor, a value, and when it was taken. A sensor's later readings have higher values.


AT_SLEEPERS: Query = {"gte": 1, "confidence": 1, "wait_ms": 2500, "where.reach": "on-wake"}


class FleetTraffic:
    def __init__(self, api: Api, switches: Switches, sources: Sources) -> None:
        self.api, self.switches, self.sources = api, switches, sources
        self._taken: dict[str, list[Reading]] = collections.defaultdict(list)
        self._uplinks = zip(itertools.cycle(fleet.PUBLISHED), itertools.count(1))

    def run(self) -> None:
        source = BeatingSource(self.api, self.sources)
        gaps_s: dict[Job, float] = {
            source.step: 0.5,
            source.estimate: 0.3,
            lambda: self.look(fleet.BEATING_KIND, gte=5, wait_ms=0): 2,
            lambda: self.look(fleet.BEATING_KIND, gte=5, wait_ms=0, max_age_s=5): 2,
            lambda: self.look(fleet.CELLULAR_KIND, gte=1, confidence=1): 2,
            lambda: self.look(fleet.CELLULAR_KIND, **AT_SLEEPERS): 2,
            lambda: self.look(fleet.READ_KIND, gte=1, confidence=1, reject_below=0): 1.5,
            lambda: self.look(fleet.PUSHED_KIND, gte=1, confidence=random.choice([0.9, 1]), reject_below=0): 1.5,
            lambda: self.look(fleet.PLANNED_KIND, gte=5, wait_ms=0): 1,
            self.list_contacts: 1,
            self.contend_for_shares: 0.5,
            self.push: 0.2,
            self.push_without_the_right: 10,
            self.publish: 1,
            self.tend_sources: 2,
        }
        together(*[lambda job=job: self._repeat(job, gaps_s[job]) for job in gaps_s])

    def _repeat(self, job: Job, gap_s: float) -> None:
        while not self.switches.stop.wait(random.uniform(0.5, 1.5) * gap_s):
            try:
                if not self.switches.hold_writes.is_set():
                    job()
            except Exception:  # A reply that cannot be read is a finding, so it is kept.
                self.api.save("exception", t0=now(), trace=traceback.format_exc())

    def look(self, kind: str, **query: Any) -> None:
        path = "/v1/search?" + urlencode({"kind": kind, **query})
        exchange, answer = self.api.http.call("GET", path, None, {"X-Api-Key": self.api.keys[-1]}, timeout_s=3)
        if answer:
            kept = "label", "reason", "probability", "reading"
            rows = {
                row["id"]: {field: row[field] for field in kept if field in row}
                for row in answer["candidates"] + answer["rejected"]
            }
            self.api.save("look", kind=kind, query=query, rows=rows, complete=answer["complete"], **exchange)

    def list_contacts(self) -> None:
        id = random.choice(fleet.SINGLE)
        exchange, reply = self.api.operate("GET", sensor_path(id) + "/contacts", timeout_s=3)
        if reply and reply["complete"]:
            self.api.save("probes", id=id, count=len(reply["contacts"]), **exchange)

    def contend_for_shares(self) -> None:
        """Registers several sensors of one device at once, on any servers, and sometimes removes another."""
        leaver, *comers = random.sample(random.choice(list(fleet.SHARED.values())), 4)
        together(*[lambda id=id: self.api.operate("PUT", sensor_path(id), fleet.row(id), timeout_s=3) for id in comers])
        if random.random() < 0.5:
            self.api.operate("DELETE", sensor_path(leaver), timeout_s=3)

    def push(self) -> None:
        """Each sensor takes a new reading. Some send an earlier one instead, which is a repeat or comes late."""
        readings = []
        for id in random.sample(fleet.PUSHED, 4):
            taken = self._taken[id]
            taken.append((id, len(taken) + 1, _exact(now())))
            readings.append(taken[-1] if random.random() < 0.7 else random.choice(taken[-5:]))
        exchange, reply = self._send(readings, self.sources.keys["http"])
        self.api.save("push", via="http", readings=readings, refused=reply and reply["refused"], **exchange)

    def push_without_the_right(self) -> None:
        key = random.choice([self.api.keys[0], self.sources.keys["mqtt"]])
        exchange, reply = self._send([(random.choice(fleet.PUSHED), 999_999, int(now()))], key)
        self.api.save("forbidden push", refused=reply and reply["refused"], **exchange)

    def publish(self) -> None:
        (id, value), t0 = next(self._uplinks), _exact(now())
        uplink = f'{{"time":"{rfc_3339(t0)}","deviceInfo":{{"devEui":"{id}"}},"fPort":1,"object":{{"level":{value}}}}}'
        topic = f"application/1/device/{id}/event/up"
        subprocess.run(["mosquitto_pub", "-p", BROKER_PORT, "-q", "1", "-t", topic, "-m", uplink], check=True)
        self.api.save("push", via="mqtt", readings=[(id, value, t0)], status=200, t0=t0, t1=now())

    def tend_sources(self) -> None:
        self.sources.renew_keys()
        if random.random() < 0.02:
            self.sources.restart("mqtt")

    def _send(self, readings: list[Reading], key: str) -> tuple[Exchange, Any]:
        lines = [{"id": id, "value": value, "taken_at": rfc_3339(taken)} for id, value, taken in readings]
        return self.api.http.call("POST", "/v1/readings", lines, {"X-Api-Key": key}, timeout_s=3)


def _exact(millis: float) -> int:
    """A time in whole seconds would stand for any moment of that second, and the checks take each time to be exact."""
    return int(millis) - 1 if int(millis) % 1000 == 0 else int(millis)


def _register(api: Api) -> None:
    for name, kind in fleet.KINDS.items():
        insist(lambda: api.operate("PUT", "/v1/kinds/" + name, kind)[1], "adding a kind")
    for name in fleet.GATEWAYS:
        gateway = {"address": GATEWAY_ADDRESS, "reads_per_s": 50} if name == "reference" else {}
        insist(lambda: api.operate("PUT", "/v1/gateways/" + name, gateway)[1], "adding a gateway")
    ids = itertools.chain(
        fleet.SINGLE,
        fleet.PLANNED,
        fleet.PUSHED,
        fleet.PUBLISHED,
        fleet.STATIONS,
        fleet.BEATING,
        fleet.LISTENERS,
        fleet.SLEEPERS,
        *fleet.PAIRS.values(),
    )
    rows = [{"id": id, **fleet.row(id)} for id in ids]
    insist(lambda: (api.operate("POST", "/v1/sensors", rows)[1] or {}).get("refused") == [], "registering the fleet")


def _run(cluster: Cluster, keys: list[str], switches: Switches) -> None:
    recorder = Recorder(cluster.folder, "fleet")
    api = Api(recorder, Http(cluster.servers, switches), cluster.token, keys)
    Devices(recorder).serve()
    threading.Thread(
        target=lambda: asyncio.run(write_proxy.serve(recorder, switches, cluster.servers)), daemon=True
    ).start()
    sources, proxies = Sources(cluster, api), ",".join(map(write_proxy.url, cluster.servers))
    writer = cluster.spawn("java-writer", "", *java("JavaWriter"), cluster.folder, proxies)
    cellular = Cellular(cluster, api)
    try:
        sources.open()
        cellular.open()
        FleetTraffic(api, switches, sources).run()
    except Exception:  # Otherwise the run would pass with no fleet.
        api.save("exception", t0=now(), trace=traceback.format_exc())
    finally:
        kill(writer)
        sources.close()
        cellular.close()


def start(cluster: Cluster, api: Api, switches: Switches) -> multiprocessing.Process:
    """Call it before this process has threads of its own."""
    _register(api)
    process = multiprocessing.Process(target=_run, args=(cluster, api.keys, switches), daemon=True)
    process.start()
    return process
