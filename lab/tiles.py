#!/usr/bin/env python3
"""Times vector tiles on a running trial or demo, at a fixed rate, from when each was due. See docs/results/speed.md."""

import argparse
import gzip
import http.client
import json
import math
import random
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

QUESTIONS = ["kind=parking-bay&gte=1"] * 2 + ["kind=bike-dock&gte=5", "kind=air-monitor&lte=12"]
ZOOMS = range(19)
BANDS = [(0, 9), (10, 12), (13, 15), (16, 18)]


class Cluster:
    """Keeps a connection to each server for each thread."""

    def __init__(self, description: Path):
        described = json.loads(description.read_text())
        self.addresses = [urlsplit(server["url"]).netloc for server in described["servers"]]
        self.headers = {"Authorization": f"Bearer {described['operator_token']}", "Accept-Encoding": "gzip"}
        self.own = threading.local()

    def get(self, path: str) -> tuple[int, bytes, int]:
        """Asks any server, and gives the status, the body, and its size as it was sent."""
        address = random.choice(self.addresses)
        connection = self.own.__dict__.setdefault(address, http.client.HTTPConnection(address, timeout=30))
        try:
            connection.request("GET", path, headers=self.headers)
            reply = connection.getresponse()
            sent = reply.read()
        except OSError:
            connection.close()
            return 0, b"", 0
        return reply.status, gzip.decompress(sent) if reply.getheader("content-encoding") else sent, len(sent)


def places_of_sensors(cluster: Cluster) -> list[tuple[float, float]]:
    """Maps look where the sensors are. Every dock stands for a share of them."""
    path = "/v1/search?kind=bike-dock&gte=0&reject_below=0&fields=lat,lon&demand=none"
    places = []
    while path:
        page = json.loads(cluster.get(path)[1])
        places += [(row["lat"], row["lon"]) for row in page["candidates"]]
        path = page["next"]
    return places


def tile_at(lat: float, lon: float, zoom: int) -> str:
    x = int((lon + 180) / 360 * 2**zoom)
    y = int((1 - math.asinh(math.tan(math.radians(lat))) / math.pi) / 2 * 2**zoom)
    return f"/v1/tiles/{zoom}/{x}/{y}.mvt"


def run(cluster: Cluster, requests: list[tuple[int, str]], rate: float) -> None:
    def timed(zoom: int, path: str, due: float) -> tuple[int, int, float, int, int]:
        status, body, sent = cluster.get(path)
        return zoom, status, 1000 * (time.monotonic() - due), len(body), sent

    start = time.monotonic()
    with ThreadPoolExecutor(32) as pool:
        futures = []
        for number, (zoom, path) in enumerate(requests):
            due = start + number / rate
            time.sleep(max(0.0, due - time.monotonic()))
            futures.append(pool.submit(timed, zoom, path, due))
    by_band = defaultdict(list)
    for zoom, *result in (future.result() for future in futures):
        by_band[next(band for band in BANDS if zoom <= band[1])].append(result)
    for (low, high), results in sorted(by_band.items()):
        statuses, times, sizes, sent = zip(*results, strict=True)
        millis = sorted(times)
        print(
            f"zoom {low:2}-{high:2}: {len(millis):5} tiles, {sum(status != 200 for status in statuses)} failed, "
            f"median {millis[len(millis) // 2]:.1f} ms, p99 {millis[len(millis) * 99 // 100]:.1f}, "
            f"slowest {millis[-1]:.1f}; largest {max(sizes)} bytes, {max(sent)} in gzip",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the cluster.json of the trial or demo")
    parser.add_argument("--rate", type=float, default=100, help="tiles a second")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--unshared", action="store_true", help="make each request unlike all others")
    options = parser.parse_args()
    cluster = Cluster(options.cluster)
    places = places_of_sensors(cluster)
    requests = []
    for number in range(int(options.rate * options.seconds)):
        zoom = random.choice(ZOOMS)
        unlike = f"&confidence={0.9 + number * 1e-9}" if options.unshared else ""
        requests.append((zoom, f"{tile_at(*random.choice(places), zoom)}?{random.choice(QUESTIONS)}{unlike}"))
    run(cluster, requests, options.rate)


if __name__ == "__main__":
    main()
