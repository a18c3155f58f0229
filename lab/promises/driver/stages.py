"""The order in which faults come: each alone, or overlapping."""

import time
from time import sleep

import city
from driver.faults import Faults
from driver.jobs import Job, together
from events import Json


def each(faults: Faults) -> None:
    """Each fault alone, from health to health."""
    of_a_server = [
        faults.kill,
        faults.restart,
        faults.pause,
        faults.wipe,
        faults.cut_off,
        faults.cut_from_servers,
        faults.cut_one_way,
        faults.cut_from_one,
        faults.cut_from_gateways,
        faults.lose_packets,
    ]
    steps: list[Job] = [lambda fault=fault: fault(faults.random.choice(faults.servers), 11) for fault in of_a_server]
    steps += [
        faults.kill_all,
        faults.partition,
        faults.kill_field,
        faults.retire,
        faults.stay_dead,
        faults.herd,
        lambda: together(faults.lose_gateway, faults.pause_gateway, lambda: faults.split(count=2)),
        lambda: faults.dead_and_restart(faults.random.uniform(1, 8)),
        lambda: faults.dead_and_restart(13),
    ]
    faults.random.shuffle(steps)
    steps.append(
        lambda: faults.old_folder(
            faults.random.choice(list(filter(faults.cluster.has_old_folder, faults.servers)) or faults.servers), 4
        )
    )
    faults.storm()
    for step in steps:
        step()
        faults.health.heal()


def each_rough(faults: Faults) -> None:
    for fault in (
        faults.damage,
        faults.fail_writes,
        faults.stutter,
        faults.kill_twice,
        faults.reset_connections,
        faults.thin_link,
    ):
        fault(faults.random.choice(faults.servers), 11)
        faults.health.heal()


def lone(faults: Faults, length_s: float) -> None:
    """One pause or cut at a time, long enough for the groups to drop that server."""
    end = time.time() + length_s
    while time.time() < end:
        faults.random.choice([faults.pause, faults.cut_off])(faults.random.choice(faults.servers), 9)
        faults.health.heal()


def mix(faults: Faults, length_s: float, rough: bool = False) -> None:
    """Spells of 30 to 50 s in which three faults at a time overlap, with short gaps."""
    end = time.time() + length_s
    while time.time() < end:
        spell_end = time.time() + faults.random.uniform(30, 50)
        together(*[lambda: _keep_hurting(faults, spell_end, rough)] * 3)
        faults.health.heal(rest_s=8)


def _keep_hurting(faults: Faults, end: float, rough: bool) -> None:
    of_a_process: dict[Job, float] = {
        faults.kill: 3,
        faults.restart: 1,
        faults.pause: 4,
        faults.wipe: 0.7,
        faults.old_folder: 1,
    }
    of_a_link: dict[Job, float] = {
        faults.cut_off: 1,
        faults.cut_from_servers: 2,
        faults.cut_one_way: 2,
        faults.cut_from_one: 2,
        faults.cut_from_gateways: 2,
        faults.lose_packets: 2,
    }
    rest: dict[Job, float] = {
        faults.kill_all: 0.25,
        faults.partition: 1,
        faults.lose_gateway: 1.5,
        faults.kill_field: 0.2,
        faults.split: 2,
        faults.drain_for_a_while: 2,
        faults.storm: 0.4,
    }
    if rough:
        of_a_process |= {faults.damage: 3, faults.fail_writes: 3, faults.stutter: 3, faults.kill_twice: 1}
        of_a_link |= {faults.reset_connections: 3, faults.thin_link: 2}
    weights = {**of_a_process, **of_a_link, **rest}
    while time.time() < end:
        fault = faults.random.choices(list(weights), list(weights.values()))[0]
        n, length_s = faults.random.choice(faults.servers), faults.random.choice([0.3, 0.7, 1.5, 3, 6, 12])
        if fault in of_a_link:
            fault(n, length_s)
        elif fault in rest:
            fault(length_s)
        elif faults.claims[n].acquire(blocking=False):
            try:
                fault(n, length_s)
            finally:
                faults.claims[n].release()
        sleep(faults.random.uniform(0, 5))


def merges(faults: Faults) -> None:
    """Makes more shards than are needed. A new leader of the metadata merges some after ten minutes."""

    def shards(status: Json) -> int:
        return sum(group["holds"] == city.KINDS[0] for group in status["groups"])

    for _ in range(30):
        if shards(status := faults.health.heal(0)) >= 3 * len(faults.servers) + 9:
            break
        with faults.fault("split", gentle=True):
            faults.api.operate("POST", "/v1/splits", {"count": 2}, timeout_s=40)
    faults.kill(int(next(group for group in status["groups"] if group["holds"] == "map")["leader"][1:]), 3)
    before = shards(faults.health.heal())
    faults.health.wait_for("merged", lambda status: shards(status) < before, 600 + 120)
    sleep(30)
