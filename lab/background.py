#!/usr/bin/env python3
"""Times the background work of real servers, on a slice of scenarios/harborline-region.yaml. It needs Linux and `ss`.

It loads the city, sends its traffic, and then prints each kind of thread's CPU and the packets over a measured spell.
Background is every thread but `query` and the compilers. The last line is that figure. With --build it runs another
checkout, such as an earlier release. It takes ports 17400 to 22999, so run it under `unshare -n` beside other work.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable

from meter import number_after, pool_of

CLUSTER_PORT, HTTP_PORT, GATEWAY_PORT, END_PORT = 17400, 17700, 18000, 23000
REGION_SENSORS = 20_000_000
PROFILE_SECONDS = 15
FOREGROUND = ("query", "compiler")

Process = subprocess.Popen[bytes]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--build", type=Path, default=Path(__file__).resolve().parent.parent, help="a checkout that is already built")
    add("--traces", type=Path, help="recorded traces; without them the field generates its own")
    add("--out", type=Path, default=Path("out/background"), help="a new folder, or that of an earlier run")
    add("--servers", type=int, default=5)
    add("--zones", type=int, default=0, help="deals the servers out to this many zones")
    add("--cores", type=int, default=4, help="how many cores each server takes itself to have")
    add("--sensors", type=int, default=2_000_000)
    add("--rate", type=int, default=0, help="queries a second; by default 2,000 for each million sensors")
    add("--heap", default="3g", help="of each server")
    add("--lab-heap", default="3g", help="of the field, and of the load")
    add("--settling", type=int, default=40, help="the most seconds to wait for the groups to settle after loading")
    add("--warm-up", type=int, default=100, help="seconds of traffic before the measured spell")
    add("--seconds", type=int, default=30, help="the length of the measured spell")
    add("--seed", type=int, default=7001)
    add("--index", action="append", default=[], help="an option for every server, as in --index=--shard-sensors=5000")
    add("--jvm", action="append", default=[], help="a flag for the servers' JVMs")
    add("--pin", default="", help="each server's cores and then the lab's, as in 0-3/4-7/8-11/12-31")
    add("--profiler", help="libasyncProfiler.so, which writes OUT/sN.collapsed after the measured spell")
    add("--check", action="store_true", help="also checks the promises, and prints the waits")
    options = parser.parse_args()
    if options.pin and len(options.pin.split("/")) != options.servers + 1:
        parser.error("--pin needs the cores of each server, and then the lab's")
    if options.out.exists() and any(options.out.iterdir()) and not (options.out / "city.yaml").exists():
        parser.error(f"{options.out} holds something other than an earlier run")
    return options


@dataclass(frozen=True)
class Thread:
    server: int
    pool: str
    ran_nanos: int
    wake_ups: int


@dataclass(frozen=True)
class Socket:
    """One end of a connection, and what it has sent. `server` owns that end, or is None for the lab's ends."""

    server: int | None
    peer: int | None
    traffic: str
    data_packets: int
    packets: int
    sent_bytes: int


def read_threads(servers: list[Process]) -> dict[Path, Thread]:
    found = {}
    for number, server in enumerate(servers):
        for task in Path(f"/proc/{server.pid}/task").iterdir():
            try:
                name = (task / "comm").read_text().strip()
                ran_nanos, _, wake_ups = map(int, (task / "schedstat").read_text().split())
            except OSError:
                continue  # The thread has ended.
            found[task] = Thread(number, pool_of(name), ran_nanos, wake_ups)
    return found


def read_sockets(servers: list[Process]) -> dict[tuple[int, int], Socket]:
    numbers = {server.pid: number for number, server in enumerate(servers)}
    lines = subprocess.check_output(["ss", "-tinpH", "state", "established"], text=True).splitlines()
    ends = {}
    for head, details in zip(lines[::2], lines[1::2]):
        local, remote = (int(end.rsplit(":", 1)[1]) for end in head.split()[2:4])
        ends[local, remote] = (numbers.get(number_after("pid=", head)), details)
    found = {}
    for (local, remote), (server, details) in ends.items():
        port = min(local, remote)
        if CLUSTER_PORT <= port < END_PORT:
            traffic = "servers" if port < HTTP_PORT else "apps" if port < GATEWAY_PORT else "gateways"
            counts = (number_after(key, details) for key in ("data_segs_out:", "segs_out:", "bytes_sent:"))
            found[local, remote] = Socket(server, ends.get((remote, local), (None, ""))[0], traffic, *counts)
    return found


@dataclass(frozen=True)
class Moment:
    wall_seconds: float
    threads: dict[Path, Thread]
    sockets: dict[tuple[int, int], Socket]
    groups: dict[int, tuple[str, list[str]]]


class Run:
    """The processes of one run, which all end with it."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.build: Path = options.build.resolve()
        self.out: Path = options.out.resolve()
        self.java_home = subprocess.check_output([self.build / "bin/find-jdk"], text=True).strip()
        self.urls = [f"http://127.0.0.1:{HTTP_PORT + number}" for number in range(options.servers)]
        self.world = [self.out / "city.yaml", *(["--traces", options.traces.resolve()] if options.traces else [])]
        self.children: list[Process] = []
        self.servers: list[Process] = []
        self.began = time.time()

    def say(self, text: str) -> None:
        print(f"[{time.time() - self.began:4.0f} s] {text}", flush=True)

    def start(self, log: str, command: str, jvm: list[str], *arguments: object, pin: int = -1) -> Process:
        """Runs the jar itself, since bin/harbinger might rebuild another checkout."""
        env = dict(os.environ, JAVA_HOME=self.java_home, JAVA_OPTS=" ".join(jvm))
        flags = subprocess.check_output([self.build / "bin/jvm-flags", command], env=env, text=True).split()
        if command != "init":
            env["HARBINGER_TOKEN"] = self.token()
        line = ["taskset", "-c", self.options.pin.split("/")[pin]] if self.options.pin else []
        line += [f"{self.java_home}/bin/java", "--enable-native-access=ALL-UNNAMED", *flags, *jvm]
        line += ["-jar", f"{self.build}/lab/cli/target/harbinger-lab.jar", command, *map(str, arguments)]
        with open(self.out / f"{log}.log", "a") as output:
            self.children.append(subprocess.Popen(line, env=env, stdin=subprocess.PIPE, stdout=output, stderr=output))
        return self.children[-1]

    def token(self) -> str:
        return (self.out / "credentials/operator.token").read_text().strip()

    def get(self, url: str) -> bytes:
        request = urllib.request.Request(url, headers={"Authorization": "Bearer " + self.token()})
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10).read()

    def wait_until(self, test: Callable[[], bool]) -> None:
        deadline = time.time() + 180
        while time.time() < deadline and all(server.poll() is None for server in self.servers):
            try:
                if test():
                    return
            except OSError:
                pass
            time.sleep(0.3)
        sys.exit(f"The servers or the field did not start. See the logs in {self.out}.")

    def write_scenario(self) -> None:
        options = self.options
        share = options.sensors / REGION_SENSORS
        rate = options.rate or options.sensors // 500
        seconds = options.seconds + (PROFILE_SECONDS + 4 if options.profiler else 0)
        city = dict(sensors=options.sensors, gateways=round(4000 * share), width_km=round(253 * share**0.5))
        rest = dict(centres=max(1, round(120 * share)), queries_per_s=rate, clients=5 * rate, seed=options.seed)
        text = (self.build / "scenarios/harborline-region.yaml").read_text()
        for key, value in {**city, **rest, "duration": f"{seconds}s"}.items():
            text = re.sub(rf"(?m)^( *{key}): .*", rf"\1: {value}", text)
        (self.out / "city.yaml").write_text(text)

    def start_servers(self) -> None:
        options = self.options
        self.start("init", "init", [], "--dir", self.out / "credentials").wait()
        seeds = ",".join(f"s{number}=127.0.0.1:{CLUSTER_PORT + number}" for number in range(min(5, options.servers)))
        jvm = [f"-Xmx{options.heap}", f"-XX:ActiveProcessorCount={options.cores}", *options.jvm]
        for number, url in enumerate(self.urls):
            name = f"s{number}"
            arguments = ["--name", name, "--data", self.out / "data" / name, "--credentials", self.out / "credentials"]
            arguments += ["--address", f"127.0.0.1:{CLUSTER_PORT + number}", "--http", url.removeprefix("http://")]
            arguments += ["--seed", seeds, "--warm-up-s", "0", *options.index, *(["--create"] if number == 0 else [])]
            arguments += ["--zone", f"z{number % options.zones}"] if options.zones else []
            self.servers.append(self.start(name, "index", jvm, *arguments, pin=number))

    def start_load(self, *more: object) -> Process:
        arguments = ["--url", ",".join(self.urls), "--fit", "quick", "--format", "packed", *more]
        return self.start("load", "load", [f"-Xmx{self.options.lab_heap}"], *self.world, *arguments)

    def load_city(self) -> Process:
        """Starts the field, registers its sensors, and gives the field."""
        origin = 1000 * int(time.time() + self.options.warm_up + self.options.sensors / 25_000)
        city = ["--base-port", GATEWAY_PORT, "--origin", origin]
        folders = ["--credentials", self.out / "credentials", "--dir", self.out / "logs"]
        jvm = [f"-Xmx{self.options.lab_heap}", "-XX:+UseParallelGC"]
        field = self.start("field", "field", jvm, *self.world, *folders, *city, "--control")
        self.wait_until(lambda: all(self.get(url + "/readyz") is not None for url in self.urls))
        self.wait_until(lambda: "\nready" in (self.out / "field.log").read_text())
        self.say("started")
        load = self.start_load(
            "--step", "city", "--field", "127.0.0.1", *city, "--most-settling", self.options.settling
        )
        if load.wait():
            sys.exit(f"Loading failed. See {self.out}/load.log.")
        self.say("loaded")
        return field

    def moment(self) -> Moment:
        status = self.get(self.urls[0] + "/v1/status")
        (self.out / "status.json").write_bytes(status)
        groups = {
            group["id"]: (group.get("leader"), sorted(group["members"])) for group in json.loads(status)["groups"]
        }
        sockets = read_sockets(self.servers)
        return Moment(time.time(), read_threads(self.servers), sockets, groups)

    def profile(self) -> None:
        for action, seconds in ("start,event=cpu,interval=2ms", PROFILE_SECONDS), ("stop", 0):
            calls = []
            for number, server in enumerate(self.servers[:5]):
                words = f'"{action},threads,ann,collapsed,file={self.out}/s{number}.collapsed"'
                line = [f"{self.java_home}/bin/jcmd", str(server.pid), "JVMTI.agent_load", self.options.profiler, words]
                calls.append(subprocess.Popen(line, stdout=subprocess.DEVNULL))
            for call in calls:
                call.wait()
            time.sleep(seconds)

    def play(self) -> tuple[Moment, Moment]:
        """Gives the start and the end of the measured spell. The field's log is complete by then."""
        self.write_scenario()
        self.start_servers()
        field = self.load_city()
        assert field.stdin is not None
        origin = int(time.time() + self.options.warm_up + 5)
        field.stdin.write(f"origin {1000 * origin}\n".encode())
        field.stdin.flush()
        timing = ["--origin", 1000 * origin, "--warm-up", f"{self.options.warm_up}s"]
        traffic = self.start_load(*timing, "--sample", 40, "--client-threads", 2, "--out", self.out / "logs")
        time.sleep(origin - time.time())
        first = self.moment()
        time.sleep(max(1, origin + self.options.seconds - 1 - time.time()))
        last = self.moment()
        (self.out / "metrics.txt").write_bytes(self.get(self.urls[-1] + "/metrics"))
        if self.options.profiler:
            self.profile()
        traffic.wait()
        field.stdin.close()
        field.wait()
        for server in self.servers:
            server.kill()
        return first, last

    def check(self) -> Any:
        folders = ["--logs", self.out / "logs", "--out", self.out / "report"]
        self.start("check", "check", [f"-Xmx{self.options.lab_heap}"], *self.world, *folders).wait()
        return json.loads((self.out / "report/report.json").read_text())

    def close(self) -> None:
        for child in self.children:
            child.kill()
            child.wait()
        shutil.rmtree(self.out / "data", ignore_errors=True)


def print_threads(first: Moment, last: Moment) -> float:
    """Gives the background cores of all servers."""
    seconds = last.wall_seconds - first.wall_seconds
    cores: dict[str, float] = defaultdict(float)
    wake_ups: dict[str, float] = defaultdict(float)
    background: dict[int, float] = defaultdict(float)
    for task, now in last.threads.items():
        before = first.threads.get(task, Thread(now.server, now.pool, 0, 0))
        used = (now.ran_nanos - before.ran_nanos) / 1e9 / seconds
        cores[now.pool] += used
        wake_ups[now.pool] += (now.wake_ups - before.wake_ups) / seconds
        background[now.server] += 0 if now.pool in FOREGROUND else used
    pools = sorted((pool for pool in cores if cores[pool] > 0.003), key=lambda pool: -cores[pool])
    print("cores (wake-ups a second):", ", ".join(f"{pool} {cores[pool]:.3f} ({wake_ups[pool]:.0f})" for pool in pools))
    print("background by server:", " ".join(f"{background[server]:.2f}" for server in sorted(background)))
    return sum(background.values())


def print_packets(first: Moment, last: Moment, servers: int) -> None:
    seconds = last.wall_seconds - first.wall_seconds
    sent: dict[str, Counter[str]] = defaultdict(Counter)
    between: Counter[tuple[int | None, int | None]] = Counter()
    gateway_links = 0
    for ports, now in last.sockets.items():
        before = first.sockets.get(ports, Socket(now.server, now.peer, now.traffic, 0, 0, 0))
        data = now.data_packets - before.data_packets
        sent[now.traffic].update(data=data, all=now.packets - before.packets, bytes=now.sent_bytes - before.sent_bytes)
        between[now.server, now.peer] += data if now.traffic == "servers" else 0
        gateway_links += now.traffic == "gateways" and now.server is not None and data > 0
    for traffic, counts in sorted(sent.items()):
        data_rate, rate, megabytes = counts["data"] / seconds, counts["all"] / seconds, counts["bytes"] / seconds / 1e6
        print(f"packets a second with {traffic}: {data_rate:.0f} with data, {rate:.0f} in all, {megabytes:.1f} MB")
    rates = [[count / seconds for (sender, _), count in between.items() if sender == n] for n in range(servers)]
    print("each server's packets a second to servers:", " ".join(f"{sum(each):.0f}" for each in rates))
    print("its peers, at over 5 a second:", " ".join(str(sum(rate > 5 for rate in each)) for each in rates))
    print("connections to gateways in use:", gateway_links)


def count_contacts(folder: Path, first: Moment, last: Moment) -> int:
    contacts = 0
    for path in folder.glob("*.csv"):
        with open(path) as lines:
            for line in lines:
                millis = next((int(word) for word in line.split(",") if len(word) == 13 and word.isdigit()), 0)
                contacts += first.wall_seconds <= millis / 1000 < last.wall_seconds
    return contacts


def report(run: Run, first: Moment, last: Moment) -> None:
    background = print_threads(first, last)
    print_packets(first, last, len(run.servers))
    pairs = [(first.groups.get(group, now), now) for group, now in last.groups.items()]
    moved, new_leaders = (sum(before[part] != now[part] for before, now in pairs) for part in (1, 0))
    print(f"groups {len(pairs)}, moved {moved}, new leaders {new_leaders}")
    rate = count_contacts(run.out / "logs/contacts", first, last) / (last.wall_seconds - first.wall_seconds)
    hourly, micros = rate * 3600 / run.options.sensors, background / max(rate, 1) * 1e6
    print(f"contacts a second {rate:.0f}, or {hourly:.2f} a sensor-hour; {micros:.0f} us each")
    if run.options.check:
        checked = run.check()
        print("queries:", json.dumps(checked["queries"]))
        for name, waits in checked["latency_ms"].items():
            print(f"latency in ms, {name}: n={waits.get('count')} p50={waits.get('p50')} p99={waits.get('p99')}")
    print(f"each server {background / len(run.servers):.3f} cores")
    print(f"background {background:.3f} cores")


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    run = Run(parse_options())
    shutil.rmtree(run.out, ignore_errors=True)
    run.out.mkdir(parents=True)
    try:
        report(run, *run.play())
    finally:
        run.close()


if __name__ == "__main__":
    main()
