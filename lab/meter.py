#!/usr/bin/env python3
"""Says where the machines of a `lab/spread` run spent their CPU and packets. It needs Linux and `ss`.

`lab/spread` runs `record` on each machine, and `report` at the end. `report` also reads the files of an unfinished run.
"""

import argparse
import json
import re
import socket
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean
from typing import Any

PERIOD_SECONDS = 5
TICKS_PER_SECOND = 100
CREW_PEERS = 4

# Running totals. A key is a table, a column of it, and then whatever tells apart the counters that add up there.
Totals = dict[tuple[str, ...], float]
# For each table and column, its growth in a second.
Rates = dict[str, dict[str, float]]


def pool_of(thread: str) -> str:
    if "Compiler" in thread:
        return "compiler"
    if thread.startswith(("Shenandoah", "Z", "GC", "G1")):
        return "collector"
    return re.sub(r"[-#\d]+$", "", thread.replace("harbinger-", ""))


def number_after(key: str, text: str) -> int:
    match = re.search(rf"\b{key}(\d+)", text)
    return int(match[1]) if match else 0


def read_threads(pid: str) -> Totals:
    found: Totals = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            pool = pool_of((task / "comm").read_text().strip())
            ran_nanos, queued_nanos, wake_ups = map(int, (task / "schedstat").read_text().split())
        except OSError:
            continue  # The thread has ended.
        found["threads, cores", pool, task.name] = ran_nanos / 1e9
        found["queued for a core", pool, task.name] = queued_nanos / 1e9
        found["wake-ups", pool, task.name] = wake_ups
    return found


def read_machine() -> Totals:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    states = ("user", "user", "kernel", "idle", "idle", "interrupts", "interrupts", "stolen")
    found: Totals = {("machine, cores", use, str(n)): int(ticks[n]) / TICKS_PER_SECOND for n, use in enumerate(states)}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, _, rest = stat.read_text().partition("(")[2].rpartition(")")
        except OSError:
            continue  # The process has ended.
        used = sum(map(int, rest.split()[11:13])) / TICKS_PER_SECOND
        found["processes, cores", name.partition("/")[0], stat.parent.name] = used
    return found


def read_sockets(roles: dict[str, str]) -> Totals:
    """The whole machine's, by the role of the machine at the other end."""
    found: Totals = {}
    lines = subprocess.check_output(["ss", "-tinH", "state", "established"], text=True).splitlines()
    for head, details in zip(lines[::2], lines[1::2]):
        local, remote = head.split()[2:4]
        host = remote.rpartition(":")[0].strip("[]").removeprefix("::ffff:")
        if host in roles:
            found["packets out", roles[host], local, remote] = number_after("segs_out:", details)
            found["packets in", roles[host], local, remote] = number_after("segs_in:", details)
            found["MB out", roles[host], local, remote] = number_after("bytes_sent:", details) / 1e6
            found["packets sent again", roles[host], local, remote] = number_after(r"retrans:\d+/", details)
            if roles[host] == "server":
                found["peers", host, local, remote] = number_after("segs_out:", details)
    return found


class Placement:
    """Counts the changes between the statuses that `lab/spread` saves."""

    def __init__(self, status: Path) -> None:
        self.status = status
        self.groups: dict[int, Any] = {}
        self.changes: Counter[tuple[str, ...]] = Counter()

    def read(self) -> Totals:
        try:
            groups = {group["id"]: group for group in json.loads(self.status.read_text())["groups"]}
        except (OSError, ValueError, KeyError):
            groups = self.groups
        for number in groups.keys() & self.groups.keys():
            was, now = self.groups[number], groups[number]
            self.changes["groups", "changed members"] += set(was["members"]) != set(now["members"])
            self.changes["groups", "changed leader"] += was.get("leader") != now.get("leader")
        self.groups = groups
        return dict(self.changes)


def record(options: argparse.Namespace) -> None:
    roles = {socket.gethostbyname(host): role for role in ("load", "field", "server") for host in vars(options)[role]}
    placement = Placement(options.dir / "status.json")
    before: Totals = {}
    began = time.time()
    while True:
        pid = options.dir / "pid"
        totals = read_machine() | read_sockets(roles) | placement.read()
        totals |= read_threads(pid.read_text().strip()) if pid.exists() else {}
        ended = time.time()
        rates: Rates = defaultdict(lambda: defaultdict(float))
        for key, total in totals.items():
            if before and total > before.get(key, 0):
                rates[key[0]][key[1]] += round((total - before.get(key, 0)) / (ended - began), 4)
        print(json.dumps(dict(role=options.role, name=options.name, began=began, ended=ended, rates=rates)), flush=True)
        before, began = totals, ended
        time.sleep(PERIOD_SECONDS - time.time() % PERIOD_SECONDS)


def mean_rates(samples: list[Any]) -> Rates:
    mean: Rates = defaultdict(lambda: defaultdict(float))
    for sample in samples:
        for table, columns in sample["rates"].items():
            for column, rate in columns.items():
                mean[table][column] += rate / len(samples)
    if peers := sorted(mean.pop("peers", {}).values(), reverse=True):
        mean["packets to servers"].update({"the busiest four": sum(peers[:CREW_PEERS])})
        mean["packets to servers"].update({"the others": sum(peers[CREW_PEERS:])})
    return mean


def print_role(role: str, machines: list[Rates]) -> None:
    print(f"  Each of {len(machines)} {role}s, for each second: the mean (the most)")
    for table in dict.fromkeys(table for machine in machines for table in machine):
        columns = {column for machine in machines for column in machine[table]}
        values = {column: [machine[table][column] for machine in machines] for column in columns}
        cells = sorted(((fmean(each), max(each), column) for column, each in values.items()), reverse=True)
        words = [f"{name} {short(mean)} ({short(most)})" for mean, most, name in cells if most >= 0.01]
        print(f"    {table}: {', '.join(words)}")


def short(number: float) -> str:
    return f"{number:.0f}" if number >= 100 else f"{number:.2f}"


def print_round_trips(trips: list[list[float]], began: int, ended: int) -> None:
    millis = sorted(1000 * again for _, again, at in trips if began <= at < ended)
    if millis:
        p50, p99 = millis[len(millis) // 2], millis[len(millis) * 99 // 100]
        print(f"  The network's round trip, p50 / p99 of {len(millis)}: {p50:.1f} / {p99:.1f} ms")


def report(options: argparse.Namespace) -> None:
    lines = (line for path in options.folder.rglob("meter.jsonl") for line in path.read_text().splitlines())
    samples = [json.loads(line) for line in lines if line.endswith("}}")]
    lines = (line for path in options.folder.rglob("round-trips") for line in path.read_text().splitlines())
    trips = [[float(word) for word in line.split()] for line in lines]
    spells = {(int(spell.split("-")[0]), int(spell.split("-")[1])): spell for spell in options.spell}
    for path in [] if spells else options.folder.rglob("load-0.stages.json"):
        for stage in json.loads(path.read_text()):
            spells[stage["from_millis"] // 1000, stage["to_millis"] // 1000] = f"{stage['client']} client"
    for (began, ended), title in sorted(spells.items()):
        print(f"{time.strftime('%T', time.localtime(began))}, {ended - began} s, {title}")
        print_round_trips(trips, began, ended)
        for role in "server", "field", "load":
            machines = defaultdict(list)
            for sample in samples:
                if sample["role"] == role and began <= sample["began"] + 1 and sample["ended"] - 1 <= ended:
                    machines[sample["name"]].append(sample)
            print_role(role, [mean_rates(each) for each in machines.values()])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    recording = commands.add_parser("record", help="prints a line of JSON every few seconds")
    recording.set_defaults(run=record)
    recording.add_argument("dir", type=Path, help="the folder of lab/spread, in which `pid` names the process to watch")
    recording.add_argument("--role", required=True, choices=("server", "field", "load"))
    recording.add_argument("--name", required=True, help="of this machine")
    for role in "server", "field", "load":
        recording.add_argument(f"--{role}", nargs="*", default=[], metavar="HOST", help=f"every {role}")
    reporting = commands.add_parser("report", help="prints each stage")
    reporting.set_defaults(run=report)
    reporting.add_argument("folder", type=Path, help="has each machine's meter.jsonl, at any depth")
    reporting.add_argument("spell", nargs="*", metavar="FROM-TO", help="Unix seconds, in place of the stages")
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
