#!/usr/bin/env python3
"""A device that refuses the gateway's query with a 500 or a 401 is never read, even after the manual's remedy.

Promise: docs/sensors/device-replies.md: "If the device refuses that query ... Have the proxy say what it did ... with
`add_header X-Cache MISS` if it caches nothing. The gateway then asks that device without the query."

Steps: nginx caches nothing, and adds that header. The dock behind it answers any query with a 500, or with --signed
a 401, as for a signed URL. With --control it answers 400. An app asks for a verified match during three reads.

Expected: a verified match, as in 0.5.0 at the first read.
Seen: none. Every read after the first has the query.

Cause: HiddenCaches.mayHideCache now ignores X-Cache, so the query is added. Only a 4xx other than 401 takes it away.
"""

import http.server
import subprocess
import sys

from devices_lwm2m import verify
from sources import CONTROL, OneServer, await_ready, spawn, verdict, within
from rig import DEVICE_PORT, GATEWAY_PORT, PROXY_PORT, serve, until

REFUSAL = 400 if CONTROL else 401 if "--signed" in sys.argv else 500
contacts = []


class Dock(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        contacts.append(self.path)
        self.wfile.write(b"HTTP/1.1 %d X\r\nContent-Length: 2\r\n\r\n12" % (REFUSAL if "?" in self.path else 200))


def is_verified():
    return verify(rig, "gte=5", "dock")["dock"]["label"] == "verified-match"


serve(DEVICE_PORT, Dock)
with OneServer() as rig:
    folder = rig.folder
    with open(folder + "/nginx.conf", "w") as file:
        file.write(
            f"""daemon off; master_process off; pid {folder}/nginx.pid; events {{}}
http {{
  access_log off; proxy_temp_path {folder}/temp;
  server {{
    listen 127.0.0.1:{PROXY_PORT};
    location / {{ add_header X-Cache MISS; proxy_pass http://127.0.0.1:{DEVICE_PORT}; }}
  }}
}}"""
        )
    rig.processes["nginx"] = subprocess.Popen(["/usr/sbin/nginx", "-e", "stderr", "-c", folder + "/nginx.conf"])
    with open(folder + "/devices.csv", "w") as file:
        file.write(f"id,kind,lat,lon,url\ndock,bike-dock,51.5,-0.12,http://127.0.0.1:{PROXY_PORT}/bikes\n")
    address = f"127.0.0.1:{GATEWAY_PORT}"
    spawn(rig, "g", "gateway", "g", "--devices", "devices.csv", "--address", address, "--measures-on-request")
    await_ready(rig, "g")
    rig.add_gateway()
    code, said = rig.command("import", "devices.csv", "--gateway", "g")
    assert code == 0, said
    found = until(lambda: "verified" if is_verified() else len(contacts) >= 3, "three reads", 300)
    verdict(found != "verified" and not within(3, is_verified), f"the contacts were {contacts}")
