#!/usr/bin/env python3
"""The JavaScript client spins without yielding, and freezes its whole app for seconds.

Promise: a hang. docs/reference/client-failover.md has the client leave a silent server, and send "only as fast as it
can read the answers and run your callbacks". While it spins no timer, socket or watch of the app is served (P103).

Steps: the app lists two servers. The first is up but has not joined, so it answers 503, as one that warms up does.
The app makes 300 searches at once. Most find the budget for repeats spent, and wait for it. Then the first server
stalls (SIGSTOP). The app has a timer of 20 ms, which notes its longest delay.

Expected: the app's timer goes on. The script allows a delay of 2 s.
Got: the event loop stands still, at full CPU, until those searches' deadline: 4 s or more.

Cause: Servers.#race (servers.js). With nothing under way, `silences` is not raised, and `askedAnother` stays false if
the budget refuses. So each turn awaits `deserted` again, which has resolved, and the loop runs on microtasks alone.

It showed in every run. --control leaves the stall out.
"""

from common import CONTROL, Lone, js_app
from rig import BASE, until

JS = """
const client = new HarbingerClient(args), query = { kind: "bike-dock", lat: 51.5, lon: 0, radius: "1km", gte: 5 };
const asked = Promise.allSettled(Array.from({ length: 300 }, () => client.search(query)));
await sleep(1000);
say({ waiting: true });
let [last, cpu, frozenMs, cpuMs] = [performance.now(), process.cpuUsage(), 0, 0];
setInterval(() => {
  if (performance.now() - last > frozenMs) [frozenMs, cpuMs] = [performance.now() - last, process.cpuUsage(cpu).user / 1000];
  [last, cpu] = [performance.now(), process.cpuUsage()];
}, 20);
const answered = (await asked).filter(({ status }) => status === "fulfilled").length;
await sleep(100);
say({ frozenMs, cpuMs, answered });
"""

with Lone() as rig:
    rig.seeds = [3]  # Nothing listens there, so s2 waits.
    rig.start(2)
    until(
        lambda: all(
            rig.call("GET", "/v1/search?kind=bike-dock&gte=5", server=2, headers={})[0] == 503 for _ in range(300)
        ),
        "s2's refusals",
    )
    with js_app(rig.folder, JS, *[f"http://127.0.0.1:{BASE + n}" for n in (2, 1)]) as app:
        app.wait_for("waiting")
        CONTROL or rig.signal(2, "STOP")
        result = app.wait_for("frozenMs")
    print(
        f"The app's timer stood still for {result['frozenMs']:.0f} ms, in which it used {result['cpuMs']:.0f} ms of CPU.",
        result["answered"],
        "of 300 searches were answered.",
    )
    print("BROKEN" if result["frozenMs"] > 2000 else "Held")
    raise SystemExit(int(result["frozenMs"] > 2000))
