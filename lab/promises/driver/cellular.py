"""The fleet's LwM2M devices, which are Leshan's own client. What reaches them is recorded from their logs."""

import re
from datetime import datetime
from pathlib import Path

import fleet
from driver.api import Api
from driver.cluster import ROOT, Cluster, Process, kill
from driver.network import FIELD, address

MONITOR = ROOT + "/lab/lwm2m/monitor"
ADDRESS = f"{address(FIELD)}:20684"
KEY = "0123456789abcdef" * 2  # The devices exist only in the run's own network.
RESOURCE = "/3300/0/5700"
SLEEP_S = 25
SMALL_JVM = "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xms16m"


class Cellular:
    def __init__(self, cluster: Cluster, api: Api) -> None:
        self._cluster, self._api = cluster, api
        self._processes: dict[str, Process] = {}

    def open(self) -> None:
        for log, sleep_s, ids in ("listeners", 0, fleet.LISTENERS), ("sleepers", SLEEP_S, fleet.SLEEPERS):
            words = MONITOR, ADDRESS, KEY, str(sleep_s), *ids
            self._processes[log] = self._cluster.spawn(log, "", *words, JAVA_TOOL_OPTIONS=SMALL_JVM)

    def close(self) -> None:
        for log, process in self._processes.items():
            kill(process)
            lines = Path(self._cluster.folder, log + ".log").read_text()
            for time, id, did in re.findall(r"^(\S+Z) (\S+) (registered|woke|contacted)$", lines, re.MULTILINE):
                self._api.save("radio", id=id, did=did, t0=datetime.fromisoformat(time).timestamp() * 1000)
