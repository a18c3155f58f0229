"""Apps and operators that keep asking and writing, whatever happens. Each group is a process with an open loop."""

import multiprocessing
import random
import signal
import threading
import time
import traceback
from collections.abc import Iterable
from typing import Any

from driver.api import Api, Token
from driver.apps import Apps
from driver.forms import Askers
from driver.jobs import Job
from driver.operators import Operators
from driver.recorder import Recorder
from driver.stories import Storytellers
from driver.switches import Switches
from driver.transport import Http
from events import Row

MOST_THREADS = 250


def _run(
    group: type[Apps | Askers | Operators | Storytellers],
    name: str,
    folder: str,
    servers: list[int],
    token: Token,
    keys: Iterable[str],
    switches: Switches,
    rows: dict[str, Row],
    seed: int,
) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    random.seed(f"{seed} {name}")
    recorder = Recorder(folder, name)
    rates = group(Api(recorder, Http(servers, switches), token, keys), switches, rows).rates()

    def guarded(job: Job) -> None:
        try:
            job()
        except Exception:  # A reply that cannot be read is a finding, so it is kept.
            recorder.save("exception", t0=time.time() * 1000, trace=traceback.format_exc())

    while not switches.stop.wait(random.expovariate(sum(rates.values()) * switches.load)):
        if threading.active_count() < MOST_THREADS:
            threading.Thread(
                target=guarded, args=random.choices(list(rates), list(rates.values())), daemon=True
            ).start()
    time.sleep(5)
    recorder.close()


def start(*settings: Any, more: Iterable[tuple[type[Apps | Operators], str]] = ()) -> list[multiprocessing.Process]:
    """Call it before this process has threads of its own. Returns the processes."""
    groups = (
        (Apps, "apps1"),
        (Apps, "apps2"),
        (Askers, "forms"),
        (Operators, "operators"),
        (Storytellers, "stories"),
        *more,
    )
    processes = [multiprocessing.Process(target=_run, args=(*group, *settings), daemon=True) for group in groups]
    for process in processes:
        process.start()
    return processes
