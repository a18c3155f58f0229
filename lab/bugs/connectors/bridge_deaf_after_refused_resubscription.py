#!/usr/bin/env python3
"""If the broker refuses one resubscription, the MQTT bridge drops every message with no time from then on, and logs
nothing.

Promise: P127 (docs/sensors/mqtt.md): a message with no time counts if the bridge is connected when it is published,
and "when it cannot use a message, it names the topic and the cause".

Steps: Mosquitto, with its dynamic-security plugin, restarts with a rule that denies subscriptions. The rule is put
right two seconds after the bridge has connected again. A dock then publishes a bare number each second. --control
restarts it without that rule.

Expected: the number is saved. Got: the log says "Connected", and nothing else. No such message
is saved or counted until the connection next drops. If the broker has lost its sessions, that holds for all messages.

Cause: Subscription.disconnected leaves subscribing again to the client library, which neither reports a refusal nor
tries again.

Showed: 2 of 2 runs.
"""

import glob
import time

from sources import (
    CONTROL,
    OneServer,
    Publisher,
    await_ready,
    json,
    log,
    register,
    start_bridge,
    start_broker,
    stop,
    until,
    values,
    verdict,
    within,
)

PLUGIN = glob.glob("/usr/lib/**/mosquitto_dynamic_security.so") + glob.glob("/usr/lib*/mosquitto_dynamic_security.so")


def start(rig, may_subscribe):
    with open(rig.folder + "/rules.json", "w") as file:
        json.dump(
            {
                "defaultACLAccess": {
                    "publishClientSend": True,
                    "publishClientReceive": True,
                    "subscribe": may_subscribe,
                },
                "clients": [],
                "anonymousGroup": "all",
                "groups": [{"groupname": "all", "roles": [{"rolename": "admin"}]}],
                "roles": [
                    {
                        "rolename": "admin",
                        "acls": [{"acltype": "publishClientSend", "topic": "$CONTROL/#", "allow": True}],
                    }
                ],
            },
            file,
        )
    start_broker(rig, "plugin " + PLUGIN[0], "plugin_opt_config_file rules.json")


with OneServer() as rig:
    register(rig, ["d1"])
    start(rig, True)
    start_bridge(rig, "--format", "json", "--topic", "docks/{id}")
    await_ready(rig, "bridge")
    stop(rig, "broker")
    start(rig, CONTROL)
    until(lambda: log(rig, "broker").count(" as harbinger-b") >= 4, "the new connections", 60)
    time.sleep(2)
    publisher = Publisher()
    publisher.publish(
        [
            (
                "$CONTROL/dynamic-security/v1",
                {"commands": [{"command": "setDefaultACLAccess", "acls": [{"acltype": "subscribe", "allow": True}]}]},
            )
        ]
    )
    until(lambda: json.load(open(rig.folder + "/rules.json"))["defaultACLAccess"]["subscribe"], "the mended rule", 10)

    saved = within(60, lambda: publisher.publish([("docks/d1", 7)]) or time.sleep(1) or values(rig)["d1"])
    print("\n".join(line[:200] for line in log(rig, "bridge").splitlines()[-4:]))
    verdict(not saved, f"the number is {'' if saved else 'not '}saved")
