"""The servers that a rescue left behind come back, and serve beside the new cluster, which they cannot reach.

The gateways have moved, and the Java client can reach both. The Python clients keep no generations, so they are
kept away.
"""

import contextlib
from time import sleep
from urllib.parse import urlencode

import city
from driver.cluster import url
from driver.disasters import Disasters
from driver.faults import Faults
from driver.health import asks_for_plain_recovery
from driver.jobs import insist, together
from driver.recorder import now

FORGETTING_S = 45  # Long enough for the others to take a silent server for dead, and to stop waiting for it.
STARTING_S = 60
ASKING_S = 15


def bring_back_old_cluster(disasters: Disasters) -> None:
    faults, cluster = disasters.faults, disasters.cluster
    voters = disasters.voters(disasters.health.heal(0))
    if len(cluster.servers) == 4:
        cluster.note("skipped", what="a rescue needs two of four servers, and the other two cannot serve")
        return
    faults.random.shuffle(voters)
    survivors = (voters + faults.others(*voters))[: (len(cluster.servers) - 1) // 2]
    lost, old_token = faults.others(*survivors), cluster.token.get()
    with faults.fault("recovery", lost), contextlib.ExitStack() as cuts:
        with disasters.losing(lost):
            for n in survivors:
                cuts.enter_context(cluster.network.cut(n, lost))
            sleep(FORGETTING_S)
        for n in lost:
            disasters.switches.shunned[n] = True
        rescue = disasters.recoveries.recover(lost)
        disasters.recoveries.abandon_missing("a recovery")
        markers = _mark_spots(faults)
        disasters.start_on_their_folders(lost)
        _wait_until_it_serves(faults, lost, old_token)
        t0 = now()
        _ask(faults, lost)
        # With the new cluster paused, only the old one answers the Java client.
        together(lambda: _ask(faults, lost), *[lambda n=n: faults.pause(n, ASKING_S) for n in survivors])
        _ask(faults, lost)
        cluster.note("two clusters", markers=markers, t0=t0, t1=now())
        cuts.close()
        disasters.replace(lost, rescue)
    disasters.health.heal()
    for n in lost:
        disasters.switches.shunned[n] = False
    with disasters.audits.writes_held():
        disasters.audits.audit("after a recovery")


def _mark_spots(faults: Faults) -> list[str]:
    """Moves a sensor to each place that the Java client asks about, so that an answer shows which cluster gave it."""
    markers = city.AIMED[: len(city.SPOTS)]
    for id, (lat, lon) in zip(markers, city.SPOTS):
        faults.rows[id] = {**city.new_row(id), "lat": round(lat, 6), "lon": round(lon, 6)}
        insist(lambda: faults.api.write(id, faults.rows[id]), "moving a sensor")
    return markers


def _wait_until_it_serves(faults: Faults, lost: list[int], old_token: str) -> None:
    """The old cluster must wait for the servers that it misses. An operator with the old token tells it to go on."""
    told = []

    def serves() -> bool:
        status = faults.api.http.call("GET", "/v1/status", None, {"Authorization": "Bearer " + old_token}, lost[0])[1]
        if status and asks_for_plain_recovery(status["problems"]):
            told.append(now())
            faults.cluster.command("servers", "recover", HARBINGER_TOKEN=old_token, HARBINGER_URL=url(lost[0]))
        return _search(faults, lost)

    insist(serves, "starting the old cluster", STARTING_S)
    faults.cluster.note("old cluster serves", told=bool(told))


def _ask(faults: Faults, lost: list[int]) -> None:
    end = now() + ASKING_S * 1000
    while now() < end:
        _search(faults, lost)
        sleep(0.1)


def _search(faults: Faults, lost: list[int]) -> bool:
    """Asks the old cluster to read some sensors. Returns whether it gave a complete answer."""
    query = city.new_query(city.anywhere(), 300, city.KINDS[0], confidence=1, wait_ms=500)
    path, key = "/v1/search?" + urlencode(query), {"X-Api-Key": faults.api.keys[0]}
    exchange, answer = faults.api.http.call("GET", path, None, key, faults.random.choice(lost))
    if answer:
        faults.api.save("old answer", counts=answer["counts"], **exchange)
    return bool(answer and answer["complete"])
