#!/usr/bin/env python3
"""With one server cut off, the Java client's pushes keep going to it, and each waits there for 30 s.

Promise: P75 (docs/reference/client-failover.md) and Pusher's own description: "a call moves on from a slow server as a
search does". P47 (docs/operating/restart.md): a write to a group that waits for a server is refused within 2 s.

Steps: three servers. Cut s3 off from the other two; apps still reach it. Wait until its /readyz fails. A program that
lists all three servers pushes one reading at a time, five times a second, for 45 s.

Expected: no push takes over 10 s, as s1 and s2 save one in milliseconds. A search or a registration leaves s3 in 2 s.
Got: a push to s3 takes 30 s. Half a second later the client sends it the next one. So the program is held up for
nearly all of the cut, and its readings, and the alerts that follow from them, are up to 30 s late.

Cause: Pusher gives its call a wait of 30 s, so Call never hedges it while the server answers /healthz, and s3 tries
for that long before its 503. Link.shun then avoids s3 for only 0.5 s, and never longer, since 30 s pass between
relapses.

It showed in every run. --control kills s3 in place of cutting it off. It needs root, unshare and nft.
"""


from common import CONTROL, CuttableRig, enter_own_network, insist, iso, java_app
from rig import BASE, until

JAVA = """
try (HarbingerClient client = HarbingerClient.to(List.of(args).subList(1, 4)).patience(Duration.ofSeconds(1)).build()) {
    List<Long> millis = new ArrayList<>();
    for (long end = System.currentTimeMillis() + 45_000; System.currentTimeMillis() < end; Thread.sleep(200)) {
        long began = System.currentTimeMillis();
        client.pusher(args[0]).push(List.of(PushedReading.of("d1", millis.size() % 20, began))).exceptionally(e -> null).join();
        millis.add(System.currentTimeMillis() - began);
    }
    say("millis", millis);
}
"""

enter_own_network()
with CuttableRig(3) as rig:
    insist(rig, "PUT", "/v1/sensors/d1", {"kind": "bike-dock", "lat": 51.5, "lon": 0, "reads_per_hour": 0})
    rig.kill(3) if CONTROL else rig.cut_off(3)
    until(lambda: rig.call("GET", "/readyz", server=3)[0] != 200, "s3's /readyz to fail")
    for n in (1, 2):
        insist(rig, "POST", "/v1/readings", [{"id": "d1", "value": 1, "taken_at": iso()}], server=n)
    with java_app(rig.folder, JAVA, rig.token, *[f"http://127.0.0.1:{BASE + n}" for n in rig.servers]) as app:
        millis = app.wait_for("millis", 150)["millis"]
    print(len(millis), "pushes were made. The first ones took, in ms:", millis[:20], "and the slowest", max(millis))
    print("BROKEN" if max(millis) > 10_000 else "Held")
    raise SystemExit(int(max(millis) > 10_000))
