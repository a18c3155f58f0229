#!/usr/bin/env python3
"""Has an earlier release write real data folders and a backup, and opens both with this one, as the manual says to.

usage, as root: unshare -n sh -c 'ip link set lo up && lab/upgrade_data.py OLD_BIN_HARBINGER NEW_BIN_HARBINGER NEW_DIR'
It exits with 1 if anything came back changed, or if the three servers' copies differ. It takes about five minutes.
From 47b4fe5 it may name a few models, which is a known issue.
"""

import base64
import gzip
import http.client
import http.server
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

Json = dict[str, Any]
SERVERS = 1, 2, 3
KINDS = "bike-dock", "shelf"
IDS = [f"s{n}" for n in range(3000)] + ["é/1 100%"]
READ, FITTED, PUSHED, REMOVED, MOVED = IDS[:200], IDS[200:240], IDS[300:400], IDS[400:450], IDS[450:500]
DEVICES, GATEWAY = "127.0.0.1:7600", "127.0.0.1:7500"
# Time changes these. The last follows the forecast of what neighbours share, so it has checks of its own.
PASSING = {"reads_left", "model_outdated"}
RENUMBERED = {"version", "model_version", "seq"}  # By a restore.
failures: list[str] = []


def expect(what: str, differences: object) -> None:
    print(f"{'FAILED' if differences else 'ok':7}{what}", str(differences or "")[:600], flush=True)
    failures.extend([what] * bool(differences))


def until(test: Callable[[], Any], what: str) -> Any:
    for _ in range(400):
        if result := test():
            return result
        time.sleep(0.5)
    sys.exit("Gave up on " + what)


class Device(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: text/plain\r\nContent-Length: 2\r\n\r\n")
        self.wfile.write(b"%d" % random.randint(10, 30))


class Cluster:
    def __init__(self, build: str, name: str) -> None:
        self.build, self.name = build, name
        self.processes: dict[object, subprocess.Popen[bytes]] = {}
        self.run("init", "--dir", name + "-credentials")
        with open(name + "-credentials/operator.token") as file:
            os.environ["HARBINGER_TOKEN"] = file.read().strip()

    def run(self, *words: str) -> str:
        done = subprocess.run([self.build, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        with open("commands.log", "a") as log:
            print("$", *words, "\n" + done.stdout, file=log)
        if done.returncode:
            sys.exit(f"{' '.join(words)} exited with {done.returncode}: {done.stdout}")
        return done.stdout

    def spawn(self, name: object, *words: str) -> None:
        with open(f"{self.name}-{name}.log", "a") as log:
            command = self.build, *words, "--credentials", self.name + "-credentials"
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def start(self, n: int, *more: str) -> None:
        place = f"--name s{n} --data {self.name}-{n} --address 127.0.0.1:{7400 + n} --http 127.0.0.1:{8080 + n}"
        seeds = ",".join(f"s{i}=127.0.0.1:{7400 + i}" for i in SERVERS)
        self.spawn(n, "index", *place.split(), "--seed", seeds, *["--create"] * (n == 1), *more)

    def start_all(self, *more: str) -> None:
        for n in SERVERS:
            self.start(n, *more)
        self.heal()

    def stop(self, *names: object, kill: bool = False) -> None:
        for name in names:
            self.processes[name].kill() if kill else self.processes[name].terminate()
        for name in names:
            self.processes.pop(name).wait()

    def heal(self) -> None:
        for n in SERVERS:
            until(lambda: call("GET", "/v1/status", server=n)[1].get("health") == "healthy", "health")


def call(method: str, path: str, body: Any = None, server: int = 1, key: str = "") -> tuple[int, Json]:
    headers = {"X-Api-Key": key} if key else {"Authorization": "Bearer " + os.environ["HARBINGER_TOKEN"]}
    headers["Content-Type"] = "application/jsonl" if isinstance(body, list) else "application/json"
    text = "\n".join(map(json.dumps, body)) if isinstance(body, list) else body and json.dumps(body)
    connection = http.client.HTTPConnection("127.0.0.1", 8080 + server, timeout=60)
    try:
        connection.request(method, path, text, headers)
        reply = connection.getresponse()
        return reply.status, json.loads(reply.read() or "{}")
    except OSError:
        return 0, {}
    finally:
        connection.close()


def must(method: str, path: str, body: Any = None, server: int = 1) -> Json:
    def attempt() -> tuple[int, Json] | None:
        status, reply = call(method, path, body, server)
        return None if status in (0, 429, 503) else (status, reply)

    status, reply = until(attempt, path)
    if status != 200 or reply.get("refused"):
        sys.exit(f"{method} {path} got a {status}: {str(reply)[:500]}")
    return dict(reply)


def register(ids: list[str], release: str, shift: float = 0) -> None:
    """Each call gives new names, and the same places unless it has a `shift`."""
    rows = []
    for id in ids:
        own = random.Random(id)
        row: Json = {"id": id, "kind": own.choice(KINDS), "gateway": "north", "name": f"Quai n° {random.random()}"}
        row |= {"lat": round(own.uniform(51.4, 51.6) + shift, 6), "lon": round(own.uniform(-0.2, 0), 6)}
        more: Json = {"capacity": 40, "reads_per_hour": own.choice([30, 12]), "paused": id not in READ + PUSHED}
        more |= {"attributes": {"zone": own.choice("abc")}} if release >= "0.2.0" else {}
        more |= {"reads_per_hour": 0} if release >= "0.3.0" and id in PUSHED else {}
        rows.append(row | more)
    must("POST", "/v1/sensors", rows)


def fill(cluster: Cluster, release: str) -> dict[str, str]:
    """Returns the keys' secrets."""
    must("PUT", "/v1/kinds/shelf", {"unit": "items", "family": "count", "min": 0, "max": 100})
    must("PUT", "/v1/gateways/north", {"address": GATEWAY, "reads_per_s": 50})
    cluster.run("settings", "app_reads_per_hour=20", "quality_poll_s=300")
    keys = {name: must("PUT", "/v1/keys/" + name, {"queries_per_s": 300})["secret"] for name in ("kept", "revoked")}
    must("DELETE", "/v1/keys/revoked")
    with open("devices.csv", "w") as file:
        print("id,url", *(f"{id},http://{DEVICES}/{id}" for id in READ), sep="\n", file=file)
    cluster.spawn("gateway", "gateway", "north", "--devices", "devices.csv", "--address", GATEWAY)
    for turn in range(8):
        if turn == 4:
            cluster.stop(3, kill=True)
        register(IDS, release)
    cluster.start(3)
    cluster.heal()
    must("POST", "/v1/splits", {"count": 2})
    cluster.heal()
    with open("history.csv", "w") as file:
        print("id,time,value", file=file)
        for id in FITTED:
            for at in range(int(time.time()) - 7 * 86400, int(time.time()) - 60, 600):
                print(id, at, random.randint(0, 3) + 12 * (8 <= at // 3600 % 24 < 18), sep=",", file=file)
    cluster.run("import", "history.csv", "--history")

    def has_read() -> bool:
        for kind in KINDS:
            call("GET", f"/v1/search?kind={kind}&gte=5&confidence=1&wait_ms=2000", key=keys["kept"])
        return sum(bool(state["reading"]) for state in look_up(READ).values()) >= 0.9 * len(READ)

    until(has_read, "the readings")
    for _ in range(20):  # A model learns from how readings follow each other, at short gaps and longer ones.
        has_read()
        time.sleep(1)
    must("PUT", "/v1/gateways/north", {"address": GATEWAY, "reads_per_s": 50, "paused": True})
    time.sleep(8)  # For the reads that are under way.
    cluster.stop("gateway")
    if release >= "0.3.0":
        taken = time.strftime("%FT%TZ", time.gmtime())
        must("POST", "/v1/readings", [{"id": id, "value": random.randint(0, 30), "taken_at": taken} for id in PUSHED])
    for id in REMOVED:
        must("DELETE", "/v1/sensors/" + id)
    register(MOVED, release, shift=0.005)
    cluster.heal()
    # So s3 has in a snapshot of the old release what the others have in their logs, which the new release applies.
    cluster.stop(3, kill=True)
    shutil.rmtree(cluster.name + "-3")
    cluster.start(3)
    cluster.heal()
    return keys


def look_up(ids: list[str], server: int = 1) -> dict[str, Json]:
    return {s["id"]: s for s in must("POST", "/v1/sensor-lookups?models=true", {"ids": ids}, server)["sensors"]}


def read_all(server: int = 1) -> Json:
    found: Json = {"sensors": look_up(IDS, server), "settings": must("GET", "/v1/settings", server=server)}
    for name, key in ("kinds", "name"), ("gateways", "id"), ("keys", "name"):
        found[name] = {entry[key]: entry for entry in must("GET", "/v1/" + name, server=server)[name]}
    for kind in KINDS:
        answer = must("GET", f"/v1/search?kind={kind}&gte=5&wait_ms=0&reject_below=0", server=server)
        found[kind + " model"] = call("GET", f"/v1/kinds/{kind}/model", server=server)[1].get("model")
        found[kind] = {"complete": answer["complete"], "ids": sorted(row["id"] for row in answer["candidates"])}
    return found


def is_converted(old: str, new: str | None) -> bool:
    """The first build's models gain a field of two bytes. Each has a head of three bytes, and a checksum."""
    before, after = base64.b64decode(old), base64.b64decode(new or "")
    return before[1] == 2 and any(before[3:-4] == after[3:i] + after[i + 2 : -4] for i in range(3, len(after)))


def changes(old: Any, new: Any, ignored: set[str], path: str = "") -> list[str]:
    """What the old value has and the new one does not. A new release may add members."""
    if isinstance(old, dict) and isinstance(new, dict):
        return [c for k in old.keys() - ignored for c in changes(old[k], new.get(k), ignored, f"{path}/{k}")]
    return (
        []
        if old == new or path.endswith("model") and is_converted(old, new)
        else [f"{path}: {str(old)[:60]} became {str(new)[:60]}"]
    )


def sensors_in(backup: str) -> dict[str, Json]:
    with gzip.open(backup, "rt") as file:
        return {row["id"]: row for row in map(json.loads, file) if "id" in row}


def outdated(sensors: dict[str, Json]) -> set[str]:
    return {id for id, state in sensors.items() if state.get("model_outdated")}


def compare(when: str, before: Json, keys: dict[str, str], ignored: set[str]) -> None:
    for n in SERVERS:
        after = read_all(n)
        found = sorted(changes(before, after, PASSING | ignored)) + sorted(after["sensors"].keys() - before["sensors"])
        expect(f"{when}, s{n} has everything as it was", found and (len(found), found[:: 1 + len(found) // 8]))
        had, has = outdated(before["sensors"]), outdated(after["sensors"])
        expect(f"{when}, s{n} has {len(had & has)} of {len(had)} outdated models", had and not had & has)
        codes = [call("GET", "/v1/kinds", server=n, key=secret)[0] for secret in keys.values()]
        expect(f"{when}, s{n} takes the key, and not the revoked one", codes != [200, 401] and codes)


def compare_copies(cluster: Cluster) -> None:
    """A rescue of one folder shows what that server alone holds."""
    files = []
    for n in SERVERS:
        copy = shutil.copytree(f"{cluster.name}-{n}", time.strftime(f"copy-%H%M%S-{n}"))
        cluster.run("rescue", copy, "--no-generation-files", "--out", copy + ".jsonl.gz")
        files.append(sensors_in(copy + ".jsonl.gz"))
    for n, rows in zip(SERVERS[1:], files[1:]):
        expect(
            f"s{n} holds what s1 does, for {len(files[0])} sensors",
            changes(files[0], rows, set()) + changes(rows, files[0], set()),
        )


def upgrade(cluster: Cluster, new: str, release: str) -> None:
    cluster.build = new
    if release < "0.4.0":
        cluster.stop(1, kill=True)  # So that one folder is as after a crash.
        cluster.stop(2, 3)
        cluster.start_all("--all-stopped")
    else:
        for n in SERVERS:
            cluster.stop(n)
            cluster.start(n)
            cluster.heal()


def check(clusters: list[Cluster], old: str, new: str) -> None:
    clusters.append(cluster := Cluster(old, "first"))
    release = cluster.run("--version").split()[-1]
    cluster.start_all()
    keys = fill(cluster, release)
    cluster.run("backup", "before-upgrade.jsonl.gz")
    before = read_all()
    counts = [
        sum(bool(state[part]) for state in before["sensors"].values()) for part in ("id", "reading", "model_version")
    ]
    print("{} wrote {} sensors, {} readings and {} fitted models".format(release, *counts), flush=True)
    upgrade(cluster, new, release)
    compare("after the upgrade", before, keys, set())
    cluster.run("upgrade", "finalize")
    cluster.heal()
    compare("once finalized", before, keys, set())
    cluster.stop(*SERVERS)
    compare_copies(cluster)  # A later split would copy the leader's rows, and so hide a difference.
    cluster.start_all()
    register(MOVED + REMOVED[:20], release, shift=-0.005)
    must("POST", "/v1/splits", {"count": 2})
    cluster.heal()
    later = read_all()
    cluster.stop(*SERVERS, kill=True)
    cluster.start_all()
    compare("after more writes and a kill of all", later, keys, set())
    cluster.stop(*SERVERS)
    compare_copies(cluster)

    clusters.append(cluster := Cluster(new, "second"))
    cluster.start_all()
    cluster.run("restore", "before-upgrade.jsonl.gz", "--old-cluster-stopped")
    cluster.run("keys", "restore", "before-upgrade.jsonl.gz", "--all")
    cluster.heal()
    time.sleep(2)  # A new key takes a second to apply.
    compare("after the restore", before, keys, RENUMBERED)
    saved = outdated(sensors_in("before-upgrade.jsonl.gz"))  # A restore stores the flag, and only a read ends it.
    expect(f"the restore keeps all {len(saved)} outdated models", saved - outdated(look_up(IDS)))


def main() -> int:
    old, new, folder = (os.path.abspath(path) for path in sys.argv[1:])
    os.mkdir(folder)
    os.chdir(folder)
    os.environ.update(HARBINGER_URL="http://127.0.0.1:8081", JAVA_OPTS="-Xmx400m")
    devices = http.server.ThreadingHTTPServer(("127.0.0.1", int(DEVICES.split(":")[1])), Device)
    threading.Thread(target=devices.serve_forever, daemon=True).start()
    clusters: list[Cluster] = []
    try:
        check(clusters, old, new)
    finally:
        for cluster in clusters:
            cluster.stop(*cluster.processes, kill=True)
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
