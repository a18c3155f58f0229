"""The fleet's processes: a broker, and `harbinger gateway` as the reference gateway, a bridge and a feed's follower."""

import os
import shutil
from pathlib import Path

import fleet
from driver import cellular, devices
from driver.api import Api
from driver.cluster import HARBINGER, Cluster, Process, kill, url
from driver.jobs import insist
from driver.network import FIELD, address
from driver.recorder import now

GATEWAY_ADDRESS = f"{address(FIELD)}:20600"
BROKER_PORT = "20701"  # On the hub's own loopback.
SMALL_JVM = "150m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC"
OPTIONS = {
    "reference": ["--devices", "devices.csv", "--address", GATEWAY_ADDRESS, "--lwm2m", cellular.ADDRESS],
    "mqtt": ["--mqtt", "mqtt://127.0.0.1:" + BROKER_PORT, "--format", "chirpstack", "--value-path", "/level"],
    "gbfs": ["--gbfs", devices.URL + "station_status.json", "--kind", fleet.PUSHED_KIND],
}


class Sources:
    def __init__(self, cluster: Cluster, api: Api) -> None:
        self.cluster, self.api = cluster, api
        self.keys: dict[str, str] = {}  # By gateway, the key that pushes for it.
        self._authority = self._read_authority()
        self._processes: dict[str, Process] = {}

    def open(self) -> None:
        with open(self.cluster.folder + "/devices.csv", "w") as file:
            print("id,url,device,value_path,measures_on_request", file=file)
            for id, device in fleet.DEVICE_OF.items():
                alone = ",," + str(not device.startswith("timed")).lower()
                print(id, devices.URL + device, alone if id == device else f"{device},/{id},true", sep=",", file=file)
            for id in fleet.LISTENERS + fleet.SLEEPERS:
                print(id, f"lwm2m://{cellular.KEY}@{id}", "", cellular.RESOURCE, "true", sep=",", file=file)
        broker = shutil.which("mosquitto", path=os.environ["PATH"] + ":/usr/sbin") or "mosquitto"
        self._processes["broker"] = self.cluster.spawn("broker", "", broker, "-p", BROKER_PORT)
        self.renew_keys()
        # The broker keeps messages only for a client that has subscribed once.
        insist(lambda: "ready" in Path(self.cluster.folder, "gateway-mqtt.log").read_text(), "starting the bridge")

    def close(self) -> None:
        for process in self._processes.values():
            kill(process)

    def renew_keys(self) -> None:
        """A new cluster has new credentials, and no key that can push, so the operator makes new ones."""
        if self._read_authority() not in ("", self._authority):
            self._authority = self._read_authority()
            self.restart("reference")
        for gateway in fleet.GATEWAYS:
            if gateway not in self.keys or self._is_revoked(self.keys[gateway]):
                _, key = self.api.operate("PUT", "/v1/keys/" + gateway, {"push": gateway, "new_secret": True})
                if key:
                    self.keys[gateway] = key["secret"]
                    self.restart(gateway)

    def restart(self, gateway: str) -> None:
        if gateway in OPTIONS:
            kill(self._processes.get(gateway))
            self.api.save("source started", gateway=gateway, t0=now())
            self._processes[gateway] = self.cluster.spawn(
                "gateway-" + gateway,
                SMALL_JVM,
                *(self.cluster.network.inside(FIELD) if gateway == "reference" else ()),
                *(HARBINGER, "gateway", gateway, *OPTIONS[gateway]),
                HARBINGER_URL=",".join(map(url, self.cluster.servers)),
                HARBINGER_API_KEY=self.keys[gateway],
            )

    def _read_authority(self) -> str:
        """Empty while `init` runs, which writes the token last."""
        folder = Path(self.cluster.folder, "credentials")
        return (folder / "ca.pem").read_text() if (folder / "operator.token").exists() else ""

    def _is_revoked(self, key: str) -> bool:
        return self.api.http.call("POST", "/v1/readings", [], {"X-Api-Key": key}, timeout_s=2)[0]["status"] == 401
