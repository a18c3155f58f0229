#!/usr/bin/env python3
"""One gateway whose clock is being slewed costs a shard of three true servers its dates at a restart.

Promise: P108 (an acknowledged push survives, and labels follow it). The runbook: "One wrong gateway is outvoted by
another, or by several servers". The gateway is outside the assumed 0.1%, but chrony slews at up to 8.3% by default, and
the monotonic clock follows.

Steps: three true servers and two gateways, of which one runs RATE (1.083) times as fast. A dock with no gateway pushes.
The true gateway's dock is read. WAIT (75) s later the servers are restarted one at a time.

Expected: both keep their evidence. Got: both are unchecked.

Cause: StepWitnesses believes any one gateway after a change of leader, though a majority of servers stayed up and
upholds the time, and another gateway shows no step.

--control gives both gateways true clocks.
"""

import os
import subprocess
import time

from kit import CONTROL, need, push, register, row
from rig import BASE, Rig, until

# libfaketime stalls a JVM whose monotonic clock it changes.
SLEW = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <time.h>
#define REAL(f) ({ static __typeof__(f) *p; if (!p) p = dlsym(RTLD_NEXT, #f); p; })
static long ns(struct timespec t) { return t.tv_sec * 1000000000L + t.tv_nsec; }
static struct timespec ts(long n) { return (struct timespec){n / 1000000000L, n % 1000000000L}; }
static long gain(void) { struct timespec t; REAL(clock_gettime)(CLOCK_MONOTONIC, &t); return (ns(t) - START) * (RATE - 1); }
int clock_gettime(clockid_t id, struct timespec *t) {
    int result = REAL(clock_gettime)(id, t);
    if (id == CLOCK_MONOTONIC || id == CLOCK_REALTIME) *t = ts(ns(*t) + gain());
    return result;
}
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *until) {
    struct timespec real = ts(ns(*until) - gain());
    return REAL(pthread_cond_timedwait)(c, m, &real);
}
"""
RATE = "1.0" if CONTROL else os.environ.get("RATE", "1.083")

with Rig(3, "300m") as rig:
    rig.start_gateway({"read": 12, "other": 12})
    library = rig.folder + "/slew.so"
    flags = [f"-DSTART={time.monotonic_ns()}L", "-DRATE=" + RATE, "-shared", "-fPIC", "-o", library]
    need(subprocess.run(["cc", *flags, "-xc", "-"], input=SLEW, text=True).returncode == 0, "it needs cc")
    os.environ["LD_PRELOAD"] = library
    rig._spawn(
        "h", "gateway", "h", "--measures-on-request", "--devices", "devices.csv", "--address", f"127.0.0.1:{BASE + 23}"
    )
    del os.environ["LD_PRELOAD"]
    until(lambda: "ready" in open(rig.folder + "/h.log").read(), "the gateway", 30)
    rig.must("PUT", "/v1/gateways/h", {"address": f"127.0.0.1:{BASE + 23}", "reads_per_s": 50})
    register(rig, "pushed", reads_per_hour=0)
    push(rig, "pushed", 12)
    for id, gateway in (("other", "h"), ("read", "g")):
        register(rig, id, gateway=gateway, reads_per_hour=1)
        until(lambda: row(rig, id, "gte=5&confidence=1")["label"] == "verified-match", "a verified match", 30)
    time.sleep(float(os.environ.get("WAIT", 75)))

    def blind(when):
        rows = [row(rig, id) for id in ("pushed", "read")]
        print(when, [(one["id"], one["label"], one.get("age_s")) for one in rows], flush=True)
        return any(one.get("age_s") is None for one in rows)

    need(not blind("Before:"), "no evidence")
    for n in rig.servers:
        rig.signal(n, "TERM")
        rig.processes[n].wait()
        rig.start(n)
        until(lambda: rig.call("GET", "/readyz", server=n)[0], "the server")
        rig.heal()
        if blind(f"After s{n}'s restart:"):
            print([line for n in rig.servers for line in open(f"{rig.folder}/{n}.log") if "clock" in line])
            raise SystemExit(1)
