#!/usr/bin/env python3
"""When a lost cluster is replaced, a running MQTT bridge throws away the outage's whole backlog between `create` and
`restore`.

Promise: P111, and docs/sensors/mqtt.md: a message is acknowledged only once it is saved or refused "for good". P111
names restarts, not restores, but docs/operating/backup.md, "Replace a cluster that is lost" never says to stop a
bridge.

Steps: The bridge uses HARBINGER_TOKEN. Back up, kill the server, and publish at QoS 1 that 200 docks are empty.
Create a new cluster, wait 5 s, restore, and restart the bridge. --control stops the bridge before the new cluster is
created.

Got: all 200 messages are gone from the broker, and the empty docks are predicted matches.

Cause: PushWriter.homeless holds an unknown id only while a restore is under way. Before that it says "no sensor has
this id", which Uploader.save takes as final, though the cluster is another one. With a push key the bridge should
exit on its 401 instead (not run).
"""

from sources import (
    CONTROL,
    OneServer,
    Publisher,
    await_ready,
    back_up,
    log,
    register,
    search,
    start_bridge,
    start_broker,
    stop,
    time,
    until,
    values,
    verdict,
    within,
)

ids = [f"d{n}" for n in range(200)]

with OneServer() as rig:
    register(rig, ids)
    start_broker(rig)
    start_bridge(rig, "--format", "json", "--topic", "docks/{id}", "--time-path", "/time")
    await_ready(rig, "bridge")
    publisher = Publisher()
    publisher.publish([(f"docks/{id}", {"value": 12, "time": time.time()}) for id in ids])
    until(lambda: set(values(rig).values()) == {12}, "the first readings")
    back_up(rig, "bridge")

    rig.kill(1)
    publisher.publish([(f"docks/{id}", {"value": 0, "time": time.time()}) for id in ids])
    if CONTROL:
        stop(rig, "bridge")
    rig.start_anew(keep_token=True)
    time.sleep(5)  # The operator types the next command.
    code, said = rig.command("restore", "backup.jsonl.gz", "--old-cluster-stopped")
    assert code == 0, said
    print("\n".join(line[:200] for line in log(rig, "bridge").splitlines()[:6]))

    # A restart brings back whatever the broker still has.
    stop(rig, "bridge")
    start_bridge(rig, "--format", "json", "--topic", "docks/{id}", "--time-path", "/time")
    await_ready(rig, "bridge")
    within(20, lambda: set(values(rig).values()) == {0})
    lost = [id for id, value in values(rig).items() if value != 0]
    matches = sum(row["label"] == "predicted-match" for row in search(rig).values())
    verdict(lost, f"{len(lost)} of {len(ids)} messages are lost, and {matches} empty docks are predicted matches")
