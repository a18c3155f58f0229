"""One real server, real gateways, and devices that speak CoAP (with Observe and conditions) and HTTP, and count
their contacts.

A device keeps to its arms: one for each address and token, a report only on a crossing and no sooner than c.pmin
after its last word, at most four repeats, and an end at a reset, a cancel or the last unanswered repeat.

An hour is long, so while nothing is to be done, the clocks and timers of the server, the gateways and the devices
all run SPEED (60) times as fast. A small preloaded library does that, so it needs `cc`; libfaketime makes a JVM
stall. SPEED=1 leaves it out, and takes the true time. All times here are on those clocks.
"""

import http.server
import json
import mmap
import os
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time

from rig import DEVICE_PORT, GATEWAY_PORT, HARBINGER, Rig, serve, until

CONTROL = "--control" in sys.argv
CON, NON, ACK, RST = range(4)
START = time.monotonic_ns()
LEAD = time.time_ns() - time.monotonic_ns()
SPEED = int(os.environ.get("SPEED", 60))
FAST = r"""
/* Runs a process's clocks and timers by the file FAST_CLOCK: a turn, and a ring of (true time, shown time, speed). */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/timerfd.h>
#include <time.h>
#define REAL(f) ({ static __typeof__(f) *p; if (!p) p = dlsym(RTLD_NEXT, #f); p; })
static volatile long *file;
static long lead;
static long ns(struct timespec t) { return t.tv_sec * 1000000000L + t.tv_nsec; }
static struct timespec ts(long n) { return (struct timespec){n / 1000000000L, n % 1000000000L}; }
static long truth(void) { struct timespec t; REAL(clock_gettime)(CLOCK_MONOTONIC, &t); return ns(t); }
static volatile long *pace(long at) {
    for (long turn = file[0];; turn--) if (file[1 + turn % 64 * 3] <= at) return file + 1 + turn % 64 * 3;
}
static long shown(void) { long at = truth(); volatile long *p = pace(at); return p[1] + (at - p[0]) * p[2]; }
static struct timespec shorter(struct timespec t) { long speed = pace(truth())[2]; return ts((ns(t) + speed - 1) / speed); }
__attribute__((constructor)) static void start(void) {
    file = mmap(0, 4096, PROT_READ, MAP_SHARED, open(getenv("FAST_CLOCK"), O_RDONLY | O_CLOEXEC), 0);
    lead = atol(getenv("FAST_LEAD"));
}
int clock_gettime(clockid_t id, struct timespec *t) {
    if (!file || (id != CLOCK_MONOTONIC && id != CLOCK_REALTIME)) return REAL(clock_gettime)(id, t);
    *t = ts(shown() + (id == CLOCK_REALTIME ? lead : 0));
    return 0;
}
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *until) {
    long base = ns(*until) > lead ? lead : 0, left = ns(*until) - base - shown();
    struct timespec real = ts(base + truth() + ns(shorter(ts(left > 0 ? left : 0))));
    return REAL(pthread_cond_timedwait)(c, m, &real);
}
int epoll_pwait2(int fd, struct epoll_event *e, int n, const struct timespec *t, const sigset_t *s) {
    struct timespec real = t ? shorter(*t) : ts(0);
    return REAL(epoll_pwait2)(fd, e, n, t ? &real : NULL, s);
}
int epoll_wait(int fd, struct epoll_event *e, int n, int ms) {
    struct timespec t = ts(ms * 1000000L);
    return epoll_pwait2(fd, e, n, ms < 0 ? NULL : &t, NULL);
}
int timerfd_settime(int fd, int flags, const struct itimerspec *t, struct itimerspec *old) {
    struct itimerspec real = {t->it_interval, shorter(t->it_value)};
    return REAL(timerfd_settime)(fd, flags, &real, old);
}
"""
CLOCK_FILE = tempfile.NamedTemporaryFile(prefix="clock-")
CLOCK_FILE.truncate(4096)
CLOCK = memoryview(mmap.mmap(CLOCK_FILE.fileno(), 4096)).cast("q")
paces = [(START, START, 1)]
CLOCK[1], CLOCK[2], CLOCK[3] = paces[0]


def shown(at):
    true, then, speed = next(pace for pace in reversed(paces) if pace[0] <= at)
    return then + (at - true) * speed


def now():
    return (shown(time.monotonic_ns()) - START) / 1e9


def skip(seconds):
    """Lets that much time pass for everyone, SPEED times as fast."""
    if seconds < 1 or SPEED == 1:
        return time.sleep(max(0, seconds))
    begin = time.monotonic_ns() + 100_000_000
    end = begin + int(seconds * 1e9 / SPEED)
    for at, speed in (begin, SPEED), (end, 1):
        paces.append((at, shown(at), speed))
        turn = len(paces) - 1
        for n in range(3):
            CLOCK[1 + turn % 64 * 3 + n] = paces[turn][n]
    CLOCK[0] = turn
    time.sleep(max(0, end - time.monotonic_ns()) / 1e9)


def give_up(why):
    print("The set-up failed:", why)
    raise SystemExit(2)


def worst_hour(contacts):
    return max(([c for c in contacts if first[0] <= c[0] < first[0] + 3600] for first in contacts), key=len, default=[])


def show(contacts):
    return " ".join(f"{at:.0f}:{what}" for at, what in contacts)


def parse(data):
    kind, length, (mid,) = data[0] >> 4 & 3, data[0] & 15, struct.unpack("!H", data[2:4])
    at, number, options = 4 + length, 0, []
    while at < len(data) and data[at] != 255:
        parts, at = [data[at] >> 4, data[at] & 15], at + 1
        for i in 0, 1:
            if parts[i] == 13:
                parts[i], at = 13 + data[at], at + 1
        number += parts[0]
        options.append((number, data[at : at + parts[1]]))
        at += parts[1]
    return kind, data[1], mid, data[4 : 4 + length], options


def content(kind, mid, token, observe, value):
    option = b"" if observe is None else b"\x63" + observe.to_bytes(3, "big")
    return (
        struct.pack("!BBH", 64 | kind << 4 | len(token), 69, mid)
        + token
        + option
        + b"\xff"
        + json.dumps(value).encode()
    )


class Device:
    def __init__(self, id, value):
        self.id, self.value, self.contacts, self.arms, self.number = id, value, [], {}, 1
        self.loses_in = self.loses_out = lambda: False
        self.on_contact, self.least_gap = lambda what: None, None
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 0))
        self.coap = f"coap://127.0.0.1:{self.socket.getsockname()[1]}/{id}"
        self.http = f"http://127.0.0.1:{DEVICE_PORT}/{id}"
        threading.Thread(target=self.run, daemon=True).start()

    def note(self, what):
        self.contacts.append((now(), what))
        self.on_contact(what)

    def send(self, data, to):
        if not self.loses_out():
            self.socket.sendto(data, to)

    def side(self, arm):
        return self.value < arm.get("c.lt", -1e99), self.value > arm.get("c.gt", 1e99)

    def run(self):
        self.socket.settimeout(0.1)
        while True:
            try:
                self.receive(*self.socket.recvfrom(2000))
            except OSError:
                pass
            for (to, token), arm in list(self.arms.items()):
                gap = arm["c.pmin"] if self.least_gap is None else self.least_gap
                if "mid" not in arm and self.side(arm) != arm["side"] and now() >= arm["said"] + gap:
                    self.number += 1
                    arm.update(mid=self.number, tries=0, due=now(), said=now(), side=self.side(arm), value=self.value)
                if "mid" in arm and now() >= arm["due"]:
                    if arm["tries"] == 5:
                        del self.arms[to, token]
                        continue
                    self.note("repeat" if arm["tries"] else "report")
                    self.send(content(CON, arm["mid"], token, arm["mid"], arm["value"]), to)
                    arm.update(due=now() + 2.5 * 2 ** arm["tries"], tries=arm["tries"] + 1)

    def receive(self, data, source):
        kind, code, mid, token, options = parse(data)
        observe = next((int.from_bytes(value, "big") for number, value in options if number == 6), None)
        lost = self.loses_in()
        if code == 1:
            self.note({None: "read", 0: "arm", 1: "cancel"}[observe] + "(lost)" * lost)
        if lost:
            return
        if code == 1:
            self.number += 1
            if observe == 0:
                arm = {k: float(v) for k, v in (value.decode().split("=") for number, value in options if number == 15)}
                self.arms[source, token] = {**arm, "side": self.side(arm), "said": now()}
            elif observe == 1:
                self.arms.pop((source, token), None)
            self.send(
                content(ACK if kind == CON else NON, mid, token, self.number if observe == 0 else None, self.value),
                source,
            )
        for key, arm in list(self.arms.items()):
            if code == 0 and key[0] == source and arm.get("mid") == mid:
                del arm["mid"]
                if kind == RST:
                    del self.arms[key]


class Field(Rig):
    def __init__(self, servers=1):
        super().__init__(servers)
        self.devices, self.ports = {}, {}
        field = self

        class Http(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                device = field.devices[self.path[1:]]
                body = json.dumps(device.value).encode()
                device.note("http")
                self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

        serve(DEVICE_PORT, Http)

    def create(self):
        if self.servers != [1]:
            return super().create()
        self.start(1)
        until(lambda: self.call("GET", "/v1/status")[0], "the server")
        self.command("create")
        self.heal()

    def device(self, id, value=7):
        self.devices[id] = Device(id, value)
        return self.devices[id]

    def list_devices(self, urls, gateway="g"):
        with open(f"{self.folder}/next.csv", "w") as file:
            file.write("id,url\n" + "".join(f"{id},{url}\n" for id, url in urls.items()))
        os.rename(f"{self.folder}/next.csv", f"{self.folder}/{gateway}.csv")

    def gateway(self, *more, name="g"):
        """Starts a gateway, or starts it again."""
        new = name not in self.ports
        address = f"127.0.0.1:{self.ports.setdefault(name, GATEWAY_PORT - len(self.ports))}"
        open(f"{self.folder}/{name}.log", "w").close()
        self._spawn(
            name, "gateway", name, "--measures-on-request", "--devices", name + ".csv", "--address", address, *more
        )
        until(lambda: "ready" in open(f"{self.folder}/{name}.log").read(), "the gateway")
        if new:
            self.write("PUT", "/v1/gateways/" + name, {"address": address, "reads_per_s": 50})

    def write(self, *request):
        for _ in range(60):
            status, reply = self.call(*request)
            if status == 200:
                return reply
            time.sleep(0.3)
        return self.must(*request)

    def register(self, id, **more):
        self.write("PUT", "/v1/sensors/" + id, {"kind": "bike-dock", "lat": 51.5, "lon": -0.12, "gateway": "g", **more})

    def search(self, more="", kind="bike-dock", **options):
        return self.call("GET", f"/v1/search?kind={kind}&gte=5&confidence=1{more}", **options)[1]

    def search_until(self, test, seconds, id=None, **more):
        """An app asks for verified matches, over and over. The waits for the budget of the sensor `id` are skipped."""
        end = now() + seconds
        while not test() and now() < end:
            self.search(**more)
            if id and not test() and self.call("GET", "/v1/sensors/" + id)[1].get("reads_left") == 0:
                full = 0  # A probe that is sent at high speed may expire, so slow down when the next is due.
                for at, what in sorted(contact for device in self.devices.values() for contact in device.contacts):
                    full = full if what[:3] == "rep" else max(full, at) + 130
                wait = full - 260 - now()
                skip(min(wait - 2 if wait > 3 else 0.2 if wait > -3 else 20, end - now()))
            else:
                time.sleep(0.2)
        return test()

    def _spawn(self, name, *words):
        environment = {**os.environ, "JAVA_OPTS": "-Xmx" + self.heap}
        if SPEED != 1:
            library = self.folder + "/fast.so"
            if (
                not os.path.exists(library)
                and subprocess.run(
                    f"cc -O2 -shared -fPIC -xc -o {library} -", shell=True, input=FAST, text=True
                ).returncode
            ):
                give_up("this needs a C compiler, or SPEED=1")
            environment.update(LD_PRELOAD=library, FAST_CLOCK=CLOCK_FILE.name, FAST_LEAD=str(LEAD))
        with open(f"{self.folder}/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [HARBINGER, *words], cwd=self.folder, stdout=log, stderr=log, env=environment
            )


def arm(field, device, **more):
    """Searches until the device holds an arm, and the cluster has heard so."""

    def is_armed():
        listed = device.arms and field.call("GET", f"/v1/sensors/{device.id}/contacts")[1].get("contacts")
        return listed and listed[-1]["result"] == "reading"

    field.search_until(is_armed, 3000, device.id, **more) or give_up("the device was not armed")


def busy_hour(field, device):
    """After a rest, an app asks for the dock for an hour. Near its end the dock empties, and any report loses its first four tries."""
    time.sleep(4)
    field.search_until(lambda: device.contacts[-1][1] in ("read", "http"), 3000, device.id)
    time.sleep(2)
    skip(400)
    device.loses_out = (
        lambda: [what for _, what in device.contacts[-4:]].count("report") and device.contacts[-1][1][:3] == "rep"
    )
    field.search_until(lambda: False, 3300, device.id)
    device.value = 2
    time.sleep(3)
    field.search_until(lambda: False, 300, device.id)
    hour = worst_hour(device.contacts)
    print("All contacts:", show(device.contacts))
    print(
        "The worst hour has", len(hour), "contacts, and", sum(what != "repeat" for _, what in hour), "without repeats"
    )
    if len(hour) < 10:
        give_up("the device was hardly read")
    return len(hour)
