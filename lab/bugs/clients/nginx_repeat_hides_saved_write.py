#!/usr/bin/env python3
"""Behind deploy/nginx.conf, a write that was saved is reported as refused, if its server dies before it has replied.

Promise: P43 (docs/apps/errors.md): after a 409 or a 412, "nothing changed". P86 (docs/apps/java-client.md): with any
code but UNAVAILABLE, a Java write changed nothing. P154 (docs/operating/proxies.md): so also behind the recipe.

Steps: three servers behind the recipe. (1) A plain PUT with `If-None-Match: *` registers a new sensor. The server
saves it, and the connection to nginx breaks before the reply. (2) The Java client puts a new sensor with the name
"first". Its server saves it, and is killed before its reply has reached nginx. Meanwhile someone else pauses the
sensor.

Expected: a 200 or a 5xx for the first; success or UNAVAILABLE for the second. Each caller sent one request.
Got: 412 for the first and CONFLICT for the second, both of which mean that nothing changed. Both sensors exist, and
only those writes made them.

Cause: deploy/nginx.conf leaves `proxy_next_upstream` at its default, `error timeout`. nginx then silently sends a PUT
or DELETE again to the next server, and passes on only the repeat's refusal. The client's Tries never learns of the
lost try.

It showed in every run. --control uses deploy/haproxy.cfg in its place, which gives a 502.
"""

import time

from common import CONTROL, Proxy, Relay, fail, insist, java_app
from rig import BASE, Rig, until

JAVA = """
try (HarbingerClient client = HarbingerClient.to(args[0]).build()) {
    Sensor sensor = new Sensor("by-java", "bike-dock", "", 51.5, -0.12, "first", 0, 0, false);
    try {
        say("code", "OK", "text", client.operator(args[1]).putSensor(sensor).join().toString());
    } catch (CompletionException failure) {
        say("code", ((Refusal) failure.getCause()).code().name(), "text", failure.getCause().getMessage());
    }
}
"""
lost = set()


def lose_first_reply(n):
    def on_reply(request, data):
        id = next((id for id in ("by-curl", "by-java") if request.startswith(f"PUT /v1/sensors/{id}".encode())), None)
        if id is None or id in lost or not data.startswith(b"HTTP/1.1 200"):
            return True
        lost.add(id)
        if id == "by-java":
            insist(rig, "PATCH", "/v1/sensors/by-java", {"paused": True}, server=n % 3 + 1)
            rig.kill(n)
        return False

    return on_reply


with Rig(3) as rig:
    for n in rig.servers:
        Relay(BASE + 5 + n, BASE + n, lose_first_reply(n))
    with Proxy("haproxy" if CONTROL else "nginx", rig.folder, [BASE + 6, BASE + 7, BASE + 8]) as proxy:
        until(lambda: proxy.call(rig, "GET", "/v1/kinds")[0] == 200, "an answer through the proxy")
        headers = {"Authorization": "Bearer " + rig.token, "If-None-Match": "*"}
        sensor = {"kind": "bike-dock", "lat": 51.5, "lon": -0.12, "reads_per_hour": 0}
        status, reply = proxy.call(rig, "PUT", "/v1/sensors/by-curl", sensor, headers=headers)
        "by-curl" in lost or fail(f"the first write was not saved: {status} {reply}")
        print("The plain PUT got", status, reply.get("detail", ""))
        print("  and the sensor has version", insist(rig, "GET", "/v1/sensors/by-curl")["version"])
        time.sleep(11)  # nginx leaves a server alone for 10 s after a failure.
        with java_app(rig.folder, JAVA, proxy.url, rig.token) as app:
            outcome = app.wait_for("code")
        "by-java" in lost or fail(f"the second write was not saved: {outcome}")
        alive = next(n for n in rig.servers if rig.processes[n].poll() is None)
        print("The Java write got", outcome["code"], outcome["text"])
        print("  and the sensor is named", repr(insist(rig, "GET", "/v1/sensors/by-java", server=alive)["name"]))
    broken = 400 <= status < 500 or outcome["code"] not in ("OK", "UNAVAILABLE")
    print("BROKEN" if broken else "Held")
    raise SystemExit(int(broken))
