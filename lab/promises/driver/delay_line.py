"""Carries packets between tun devices, late: delay_line.py SECONDS NODE:DESCRIPTOR... The kernel may have no netem."""

import asyncio
import contextlib
import os
import sys

MOST_PACKET_BYTES = 1 << 16
LAST_BYTE_OF_DESTINATION = 19


def main() -> None:
    delay_s, loop = float(sys.argv[1]), asyncio.new_event_loop()
    devices = {int(node): int(descriptor) for node, descriptor in (word.split(":") for word in sys.argv[2:])}

    def deliver(packet: bytes) -> None:
        with contextlib.suppress(OSError, KeyError):
            os.write(devices[packet[LAST_BYTE_OF_DESTINATION]], packet)

    def take(device: int) -> None:
        packet = os.read(device, MOST_PACKET_BYTES)
        if packet[0] >> 4 == 4:
            loop.call_later(delay_s, deliver, packet)

    for device in devices.values():
        loop.add_reader(device, take, device)
    loop.run_forever()


if __name__ == "__main__":
    main()
