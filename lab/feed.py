#!/usr/bin/env python3
"""Times the feed of readings on a running trial or demo, beside a steady rate of pushes. See docs/results/speed.md."""

import argparse
import http.client
import json
import os
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import urlsplit

ROOT = Path(__file__).resolve().parent.parent
KIND = "feed-meter"
BATCHES_PER_S = 20
JAVASCRIPT = f"""
import {{ HarbingerClient }} from "{(ROOT / 'web/src/main/client/index.js').as_uri()}";
const client = new HarbingerClient(process.env.HARBINGER_URL.split(","), {{ apiKey: process.env.HARBINGER_API_KEY }});
for await (const {{ readings }} of client.readings({{ after: process.argv[1], follow: process.argv[2] === "follow" }}))
  process.stdout.write(readings.map((reading) => JSON.stringify(reading) + "\\n").join(""));
"""


class Cluster:
    def __init__(self, description: Path):
        described = json.loads(description.read_text())
        self.urls = [server["url"] for server in described["servers"]]
        self.pids = [server["pid"] for server in described["servers"]]
        self.token, self.centre = described["operator_token"], described["centre"]
        self.turn = 0
        self.key = json.loads(self.call("PUT", "/v1/keys/feed-timing", '{"feed":true,"new_secret":true}')[1])["secret"]

    def call(self, method: str, path: str, body: str = "") -> tuple[http.client.HTTPMessage, bytes]:
        """Asks the servers in turn, until one answers."""
        for _ in range(60):
            self.turn += 1
            connection = http.client.HTTPConnection(urlsplit(self.urls[self.turn % len(self.urls)]).netloc, timeout=60)
            try:
                connection.request(method, path, body or None, {"Authorization": f"Bearer {self.token}"})
                reply = connection.getresponse()
                content = reply.read()
                if reply.status == 200:
                    return reply.headers, content
                if reply.status not in (429, 503):
                    raise RuntimeError(content.decode())
            except OSError:
                pass
            finally:
                connection.close()
            time.sleep(0.2)
        raise RuntimeError(f"no server took {path}")

    def now(self) -> str:
        return self.call("GET", "/v1/readings?after=now&limit=1")[0]["Harbinger-Cursor"]

    def cpu_s(self) -> float:
        fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in self.pids]
        return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


def register(cluster: Cluster, sensors: int) -> None:
    cluster.call("PUT", f"/v1/kinds/{KIND}", '{"unit":"s","family":"continuous","min":0,"max":1e7}')
    lat, lon = cluster.centre["lat"], cluster.centre["lon"]
    for first in range(0, sensors, 10_000):
        rows = (
            {
                "id": f"meter-{n}",
                "kind": KIND,
                "lat": lat + n % 499 / 2e3,
                "lon": lon + n % 503 / 2e3,
                "reads_per_hour": 0,
            }
            for n in range(first, min(sensors, first + 10_000))
        )
        cluster.call("POST", "/v1/sensors", "\n".join(map(json.dumps, rows)))


def push(cluster: Cluster, sensors: int, per_s: int, seconds: float) -> int:
    """Pushes at a fixed rate, a fifth of it from a twentieth of the sensors. Says how many readings were saved."""
    size, busy = max(1, per_s // BATCHES_PER_S), sensors // 20

    def send(batch: int) -> int:
        taken_at = datetime.now(UTC).isoformat(timespec="milliseconds")
        ids = (
            n // 5 % busy if n % 5 == 0 else busy + n % (sensors - busy)
            for n in range(batch * size, (batch + 1) * size)
        )
        lines = "\n".join(f'{{"id":"meter-{n}","value":{batch % 97}.25,"taken_at":"{taken_at}"}}' for n in ids)
        return int(json.loads(cluster.call("POST", "/v1/readings", lines)[1])["created"])

    start = time.monotonic()
    with ThreadPoolExecutor(40) as pool:
        sent = []
        for batch in range(int(seconds * min(per_s, BATCHES_PER_S))):
            time.sleep(max(0, start + batch / min(per_s, BATCHES_PER_S) - time.monotonic()))
            sent.append(pool.submit(send, batch))
    return sum(batch.result() for batch in sent)


class Reader(threading.Thread):
    """Reads all kinds through one interface. It counts the meters' lines, and times one in fifty from its sending."""

    def __init__(self, cluster: Cluster, interface: str, cursor: str, follows: bool):
        super().__init__(daemon=True)
        self.cluster, self.interface, self.cursor, self.follows = cluster, interface, cursor, follows
        self.process: subprocess.Popen[bytes] | None = None
        self.lines = self.meters = self.disorders = 0
        self.delays_ms: list[float] = []
        self.start()

    def run(self) -> None:
        seqs: dict[bytes, int] = {}
        for line in self.over_http() if self.interface == "http" else self.from_process():
            self.lines += 1
            if line.startswith(b'{"id":"meter-'):
                id, _, seq, taken_at, _ = line.split(b",", 4)
                self.disorders += int(seq[6:]) != seqs.get(id, int(seq[6:]) - 1) + 1
                seqs[id] = int(seq[6:])
                self.meters += 1
                if self.meters % 50 == 1:
                    sent_s = datetime.fromisoformat(taken_at[12:-1].decode()).timestamp()
                    self.delays_ms.append(1000 * (time.time() - sent_s))

    def over_http(self) -> Iterator[bytes]:
        more = True
        while more or self.follows:
            headers, body = self.cluster.call("GET", f"/v1/readings?wait_s={int(self.follows)}&after={self.cursor}")
            self.cursor, more = headers["Harbinger-Cursor"], headers["Harbinger-More"] == "true"
            yield from body.splitlines()

    def from_process(self) -> Iterator[bytes]:
        command = [str(ROOT / "bin/harbinger"), "readings", f"--after={self.cursor}", *["--follow"] * self.follows]
        if self.interface == "javascript":
            command = ["node", "--input-type=module", "-e", JAVASCRIPT, "--", self.cursor, "follow" * self.follows]
        secrets = {"HARBINGER_URL": ",".join(self.cluster.urls), "HARBINGER_API_KEY": self.cluster.key}
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, env={**os.environ, **secrets})
        yield from self.process.stdout or ()

    def stop(self) -> None:
        self.follows = False
        if self.process:
            self.process.terminate()
        self.join()


def follow(cluster: Cluster, interface: str, sensors: int, per_s: int, seconds: float) -> None:
    reader = None if interface == "none" else Reader(cluster, interface, cluster.now(), follows=True)
    time.sleep(2)
    cpu_s, start = cluster.cpu_s(), time.monotonic()
    saved = push(cluster, sensors, per_s, seconds)
    took_s = time.monotonic() - start
    line = f"{interface:10} {saved / took_s:6.0f} pushes/s, servers {(cluster.cpu_s() - cpu_s) / took_s:.2f} cores"
    if reader:
        while reader.meters < saved and time.monotonic() < start + took_s + 20:
            time.sleep(0.1)
        reader.stop()
        delays = sorted(reader.delays_ms)
        line += f"; {reader.meters} of {saved} came, {reader.disorders} out of order, among {reader.lines} lines"
        line += (
            f"; ms p50 {delays[len(delays) // 2]:.0f}, p99 {delays[len(delays) * 99 // 100]:.0f}, max {delays[-1]:.0f}"
        )
    print(line, flush=True)


def catch_up(cluster: Cluster, interface: str, cursor: str) -> None:
    start = time.monotonic()
    reader = Reader(cluster, interface, cursor, follows=False)
    reader.join()
    took_s = time.monotonic() - start
    print(
        f"{interface:10} caught up on {reader.lines} lines in {took_s:.2f} s, {reader.disorders} out of order",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the cluster.json of a trial or a demo")
    parser.add_argument("--sensors", type=int, default=200_000, help="how many sensors to add, which only push")
    parser.add_argument("--rate", type=int, default=20_000, help="pushes a second")
    parser.add_argument("--seconds", type=float, default=20, help="for each interface")
    parser.add_argument("--interfaces", default="none,http,command,javascript", help="in order; none has no reader")
    options = parser.parse_args()
    cluster = Cluster(options.cluster)
    register(cluster, options.sensors)
    push(cluster, options.sensors, options.rate, options.seconds)  # Warms the servers up.
    interfaces, cursor = options.interfaces.split(","), ""
    for interface in interfaces:
        cursor = cluster.now()
        follow(cluster, interface, options.sensors, options.rate, options.seconds)
    for interface in sorted(set(interfaces) - {"none"}):
        catch_up(cluster, interface, cursor)


if __name__ == "__main__":
    main()
