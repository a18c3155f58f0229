#!/usr/bin/env python3
"""Two feeds that start together get past the guard on clashing ids, and stations then show another system's counts.

Promise: P22, P112, and docs/sensors/gbfs.md: a station is left out if its id is that of another gateway's sensor
over 50 m away.

Steps: Two systems number their stations from 1, 700 m apart, and neither has an --id-prefix. The feeds answer both
gateways at one moment (it also showed with no such barrier). --control starts one after the other.

Got, in 4 of 6 runs: both gateways push to the same sensors, so full stations read 0 and empty ones 12.

Cause: StationRegistrar.register looks ids up and then writes with no condition. The server's own check (same_sensor)
allows 1 km, and any gateway.
"""

from sources import (
    CONTROL,
    FEED_PORT,
    OneServer,
    await_ready,
    count,
    gbfs_file,
    http,
    json,
    log,
    place,
    search,
    serve,
    spawn,
    threading,
    time,
    until,
    verdict,
)

STATIONS = range(1, 301)
both_asked = threading.Barrier(1 if CONTROL else 2)


class Feeds(http.server.BaseHTTPRequestHandler):
    """The red stations are all empty. The blue ones, 700 m to the east, have 12 bikes."""

    def do_GET(self):
        _, system, name = self.path.split("/")
        lat, lon, bikes = {"red": (51.3, -0.12, 0), "blue": (51.3, -0.11, 12)}[system]
        if "information" in name:
            both_asked.wait(25)
            file = gbfs_file(86400, ({**place(n), "lat": lat + n / 1000, "lon": lon} for n in STATIONS))
        else:  # Each station reports every 10 s, at a moment of its own.
            now = int(time.time())
            file = gbfs_file(2, (count(n, bikes, now - (now + n + 5 * (system == "blue")) % 10) for n in STATIONS))
        body = json.dumps(file).encode()
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


with OneServer() as rig:
    serve(FEED_PORT, Feeds)
    for system in ("red", "blue"):
        rig.must("PUT", "/v1/gateways/" + system, {})
    for system in ("red", "blue"):
        spawn(rig, system, "gateway", system, "--gbfs", f"http://127.0.0.1:{FEED_PORT}/{system}/station_status.json")
        if CONTROL:
            await_ready(rig, system)
    for system in ("red", "blue"):
        until(lambda: rig.processes[system].poll() is not None or "ready " + system in log(rig, system), system, 30)
    time.sleep(12)
    rows = search(rig, "kind=bike-dock&gte=5&reject_below=0").values()
    wrong = [
        row for row in rows if row.get("reading") and row["reading"]["value"] != (0 if row["lon"] < -0.115 else 12)
    ]
    for system in ("red", "blue"):
        print(system, "logged:", *(line[:200] for line in log(rig, system).splitlines()[:4]), sep="\n    ")
    print(wrong[:1])
    verdict(wrong, f"{len(wrong)} of {len(rows)} stations show the other system's count")
