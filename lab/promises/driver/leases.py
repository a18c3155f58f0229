"""Faults that are aimed at a lease holder."""

import threading
import time
from time import sleep

import city
from driver.faults import Faults
from driver.jobs import together
from events import Query


def hurt_lease_holders(faults: Faults, length_s: float) -> None:
    """Hurts one holder of a sensor, changes or reads that sensor elsewhere at once, and keeps asking the holder."""
    end = time.time() + length_s
    with faults.fault("leases", faults.servers):
        while time.time() < end:
            id = faults.random.choice(city.AIMED)
            query = city.query_at(faults.rows[id], wait_ms=0, reject_below=0, fields="id,label,reading,name,lat,lon")
            holders = [n for n in faults.servers if not faults.api.search(query, n, timeout_s=5).get("relayed")]
            if holders:
                _hurt_holder(faults, id, query, faults.random.choice(holders))
            sleep(faults.random.uniform(0.3, 2.2))  # A holder that has lagged gets no lease for 2 s.
    faults.health.heal()


def _hurt_holder(faults: Faults, id: str, query: Query, holder: int) -> None:
    elsewhere, end = faults.random.choice(faults.others(holder)), time.time() + 1.3

    def keep_asking(server: int) -> None:
        while time.time() < end:
            threading.Thread(target=faults.api.search, args=(query, server, 0, 5)).start()
            sleep(0.02)

    def change() -> None:
        if faults.random.random() < 0.5:
            sleep(faults.random.uniform(0.25, 0.4))
            faults.api.search({**query, "confidence": 1, "wait_ms": 1000}, elsewhere)
        else:
            sleep(0.4)
            row = faults.random.choice([city.new_row(id), {**faults.rows[id], "name": city.new_name()}, None])
            faults.api.write(id, row, server=elsewhere)
            faults.rows[id] = row or faults.rows[id]
        faults.api.search(query, holder, timeout_s=5)

    def hurt() -> None:
        sleep(faults.random.uniform(0.36, 0.44))
        how, length_s = (
            faults.random.choice(["in", "in", "out", "both", "loss", "loss", "pause"]),
            faults.random.uniform(0.15, 0.8),
        )
        if how == "pause":
            faults.pause(holder, length_s)
        else:
            faults.cut(
                "cut a holder",
                holder,
                faults.others(holder),
                length_s,
                percent=40 if how == "loss" else 100,
                ways=[how] if how in ("in", "out") else ["in", "out"],
            )

    together(lambda: keep_asking(holder), lambda: keep_asking(elsewhere), change, hurt)
    faults.api.write(id, faults.rows[id])
