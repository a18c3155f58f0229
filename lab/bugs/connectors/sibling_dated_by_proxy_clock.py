#!/usr/bin/env python3
"""Behind deploy/nginx.conf, a proxy whose clock is behind makes a shared device's other sensors get fresh values as
old.

Promise: P113, P22 (a reading has its true time), P154. The clocks of the gateway and of the server are true.

Steps: nginx runs an hour behind, under libfaketime. The gateway pushes through it. The air monitor pushed 4 a minute
ago. Its device now measures 80, and is read for its bikes. --control leaves the proxy's clock alone.

Got: the 80 is dropped as older than the 4, and the polluted air stays a predicted match for under 12.

Cause: ClusterDates takes the reply's `Date` for the cluster's time, but nginx replaces that header with its own unless
it has `proxy_pass_header Date`.
"""

import glob
import http.server
import os
import re
import subprocess
import time

from rig import BASE, DEVICE_PORT, GATEWAY_PORT, HARBINGER, PROXY_PORT, ROOT, serve, until
from sources import CONTROL, DEVICE_URL, OneServer, await_ready, iso, log, search, verdict

LIBRARY = os.environ.get("LIBFAKETIME") or glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
FAKED = {} if CONTROL else {"LD_PRELOAD": LIBRARY, "FAKETIME": "-3600", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


class Device(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = b'{"bikes": 7, "pm25": 80}'
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


def start(rig, name, words, environment):
    with open(f"{rig.folder}/{name}.log", "w") as out:
        rig.processes[name] = subprocess.Popen(
            words, cwd=rig.folder, stdout=out, stderr=out, env=os.environ | environment
        )


with OneServer() as rig:
    with open(ROOT + "/deploy/nginx.conf") as file:
        recipe = re.sub(r"index\d\.example\.org:8080", f"127.0.0.1:{BASE + 1}", file.read())
    recipe = recipe.replace("listen 443 ssl;", f"listen 127.0.0.1:{PROXY_PORT};")
    recipe = re.sub(r"(?m)^ *(proxy_ssl|ssl_).*", "", recipe).replace("https://", "http://")
    folders = "".join(f"{use}_temp_path {use};" for use in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    with open(rig.folder + "/nginx.conf", "w") as file:
        file.write("daemon off; master_process off; pid nginx.pid; events {}\n")
        file.write(f"http {{ access_log off; {folders}\n{recipe}}}")
    start(rig, "nginx", ["nginx", "-p", rig.folder, "-c", "nginx.conf", "-e", "stderr"], FAKED)

    serve(DEVICE_PORT, Device)
    with open(rig.folder + "/devices.csv", "w") as file:
        file.write(
            "id,kind,lat,lon,device,reads_per_hour,url,value_path\n"
            f"dock,bike-dock,51.5,-0.12,post,15,{DEVICE_URL},/bikes\n"
            f"air,air-monitor,51.5,-0.12,post,0,{DEVICE_URL},/pm25\n"
        )
    options = ["--devices", "devices.csv", "--address", f"127.0.0.1:{GATEWAY_PORT}", "--measures-on-request"]
    url = f"http://127.0.0.1:{PROXY_PORT}/sensors"
    environment = {"JAVA_OPTS": "-Xmx400m", "HARBINGER_TOKEN": rig.token, "HARBINGER_URL": url}
    start(rig, "g", [HARBINGER, "gateway", "g", *options], environment)
    await_ready(rig, "g")
    rig.add_gateway()
    assert rig.command("import", "devices.csv", "--gateway", "g")[0] == 0
    rig.must("POST", "/v1/readings", [{"id": "air", "value": 4, "taken_at": iso(time.time() - 60)}])
    until(lambda: search(rig, "kind=bike-dock&gte=5&confidence=1")["dock"]["label"] == "verified-match", "the read", 60)
    time.sleep(5)
    assert rig.processes["nginx"].poll() is None and "Cannot save" not in log(rig, "g"), log(rig, "nginx")
    air = search(rig, "kind=air-monitor&lt=12&reject_below=0")["air"]
    verdict(air["reading"]["value"] != 80, f"the monitor that has just measured 80 is {air}")
