#!/usr/bin/env python3
"""On a thin link, the MQTT bridge dates a message with no time over a minute too late, so an old value looks fresh.

Promise: P23 (`age_s` is never younger than the evidence), P20 and P127. docs/sensors/mqtt.md: such a message is
"dated by its arrival, which a failing network can delay by up to 10 s".

Steps: The link from the broker carries 64 kbit/s. 5,000 gauges publish two bare numbers each, and then the weir
publishes 1.8. --control leaves the link fast.

Expected: the weir's reading is dated within 10 s of its publication, or is not used. Got: it is dated about 80 s
later, has `age_s` 0, and is a predicted match under max_age_s=20. The delay has no bound but the broker's queue.

Cause: Subscription.KEEP_ALIVE_SECONDS bounds silence and not delay, since the client library takes any packet for
the answer to its ping. MqttBridge.takeUndated then dates whatever comes as of now.

Showed: 3 of 3 runs, with Mosquitto 2.0.11 and 2.0.20.
"""

import time

from sources import (
    CONTROL,
    OneServer,
    Publisher,
    RELAY_PORT,
    Relay,
    await_ready,
    log,
    register,
    search,
    start_bridge,
    start_broker,
    unix,
    verdict,
    within,
)

with OneServer() as rig:
    others = [f"r{n}" for n in range(5000)]
    register(rig, others + ["weir"], "river-gauge")
    start_broker(rig)
    Relay(down=None if CONTROL else 8000)  # 64 kbit/s
    start_bridge(rig, "--format", "json", "--topic", "city/rivers/{id}/level", port=RELAY_PORT)
    await_ready(rig, "bridge")

    # The whole fleet reports at the same moment, twice.
    publisher = Publisher()
    publisher.publish(
        [(f"city/rivers/{id}/level", 0.25) for id in others * 2] + [("city/rivers/weir/level", 1.8)], qos=0
    )
    publisher.publish([("other", 0)])  # Its acknowledgement shows that the broker has all of them.
    published = time.time()
    within(120, lambda: rig.must("GET", "/v1/sensors/weir").get("reading"))
    asked = time.time()
    row = search(rig, "kind=river-gauge&gte=1&max_age_s=20&wait_ms=0&reject_below=0")["weir"]
    print(row)
    print("\n".join(line[:230] for line in log(rig, "bridge").splitlines()[-8:]))
    late = unix(row["reading"]["taken_at"]) - published if row.get("reading") else 0
    verdict(
        late > 12,
        f"the message was published {asked - published:.0f} s ago; it is dated {late:.0f} s after that, "
        f"and is {row['label']} under max_age_s=20",
    )
