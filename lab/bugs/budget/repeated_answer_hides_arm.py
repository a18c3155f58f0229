#!/usr/bin/env python3
"""Lost acknowledgements alone make the cluster forget a live arm, and the device then gets over 30 contacts in an hour.

Promise: P3 and P34 (docs/reference/contact-budget.md: "Half of the budget stays reserved until the sensor itself
confirms that its arm is cancelled").

Steps, with no fault of a server or gateway, and no write: a CoAP dock takes 3 s to measure, so it answers separately
from its acknowledgement (RFC 7252, 5.2.2). Apps come to ask about another threshold, so one probe cancels its arm
and the next arms it anew. The gateway's acknowledgements of the cancel's answer are lost, so the dock repeats that
answer, once while it is measuring for the new arm. An app then keeps it busy. When it next crosses the threshold it
reports, and some tries are lost.

Expected: the repeat is known by its message id, and ignored (RFC 7252, 4.5). Got: it passes for a refusal of the new
arm, which the dock holds. Reads get all 30 an hour, and the report's tries come on top.

Cause: CoapLink.receive keeps no ids of the confirmable answers that it has taken, and a cancel and an arm have the
same token. CoapLink.arm gives Hold.REFUSED, and ArmBudgets.noteHeld ends the split.

It showed in 2 of 2 runs whose set-up succeeded. --control loses no acknowledgement. It takes about 3 minutes, and
stops at the first plain read beside the live arm. --hour goes on to count the hour: 35 contacts, and 31 without the
repeats.
"""

import struct
import sys
import threading
import time

from field import ACK, CON, CONTROL, Device, Field, busy_hour, give_up, now, show, skip

MEASURING = 3


class SlowDevice(Device):
    """It acknowledges a confirmable request at once, and answers when it has measured (RFC 7252, 5.2.2)."""

    cancel_answer, repeated = None, False

    def send(self, data, to):
        if data[0] >> 4 & 3 != ACK:
            return super().send(data, to)
        super().send(b"\x60\x00" + data[2:4], to)
        answer = bytes([data[0] & 0xCF | CON << 4, data[1]]) + struct.pack("!H", self.number) + data[4:]
        self.later(MEASURING, answer, to)
        if self.contacts[-1][1] == "cancel":
            self.cancel_answer = now() + MEASURING, answer
        elif self.cancel_answer and not self.repeated:
            # The gateway's acknowledgements of that answer were lost. Its repeats fall in these spans (RFC 7252, 4.2).
            since = now() - self.cancel_answer[0]
            wait = min((max(0, a - since) for a, b in ((2, 3), (6, 9), (14, 21), (30, 45)) if since <= b), default=99)
            if wait < MEASURING - 0.5:
                self.repeated = True
                print(
                    f"The cancel's answer is {'not ' * CONTROL}repeated at {now() + wait:.0f}, after {since + wait:.1f} s"
                )
                if not CONTROL:
                    self.later(wait, self.cancel_answer[1], to)

    def later(self, seconds, data, to):
        threading.Thread(target=lambda: (time.sleep(seconds), self.socket.sendto(data, to)), daemon=True).start()


with Field() as field:
    docks = [SlowDevice(f"dock{n}", 7) for n in range(6)]
    field.list_devices({dock.id: dock.coap for dock in docks})
    field.gateway()
    for dock in docks:
        field.register(dock.id, reports=True)
    field.search_until(lambda: all(dock.arms for dock in docks), 30)
    time.sleep(4)
    for other in 15, 12, 9:  # Much later, another app asks about another threshold.
        field.add_gateway(paused=True)  # Only so that no probe expires, and is paid for, while the time is skipped.
        skip(2100)
        field.write(
            "PUT", "/v1/gateways/g", {"address": f"127.0.0.1:{field.ports['g']}", "reads_per_s": 50, "paused": False}
        )
        for _ in range(10):
            field.call("GET", f"/v1/search?kind=bike-dock&gte={other}&wait_ms=0")
            time.sleep(0.2)
        for _ in range(5):
            began = now()
            field.call("GET", f"/v1/search?kind=bike-dock&gte={other}&confidence=1")
            skip(began + 9 - now())
        if any(dock.repeated for dock in docks):
            break
        print(*(show(dock.contacts) for dock in docks), sep="\n")
    dock = next((dock for dock in docks if dock.repeated), None) or give_up("no dock's arm was changed")
    field.devices[dock.id] = dock
    if "--hour" in sys.argv:
        raise SystemExit(busy_hour(field, dock) > 30)
    skip(1700)
    before = len(dock.contacts)
    field.search_until(lambda: len(dock.contacts) > before, 600, dock.id)
    print("All contacts:", show(dock.contacts), "Arms held:", len(dock.arms))
    # While half of the budget is reserved, each probe of an answering device is an arm or a cancel.
    raise SystemExit(bool(dock.arms) and dock.contacts[-1][1] == "read")
