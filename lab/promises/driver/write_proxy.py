"""A proxy before each server, which records every try of the Java client's writes, and delays or loses some replies.

One thread serves all of them, so their times are in the order in which things arrived.
"""

import asyncio
import contextlib
import functools
import random
import re

from driver.network import HTTP_PORT, address
from driver.recorder import Recorder, now
from driver.switches import Switches
from events import Event

FIRST_PORT = 20710  # On the hub's own loopback.
LOST_SHARE, DELAYED_SHARE, DELAY_S = 0.1, 0.1, 4


def url(server: int) -> str:
    return f"http://127.0.0.1:{FIRST_PORT + server}"


class _Connection:
    def __init__(self, recorder: Recorder, switches: Switches, server: int) -> None:
        self._save, self._switches, self._server = recorder.save, switches, server
        self._head = b""  # What the client has sent since the last reply.
        self._try: Event | None = None

    async def pass_requests(self, client: asyncio.StreamReader, server: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError):
            while data := await client.read(65536):
                self._head += data
                if not self._try and (name := re.search(rb'"(write-\d+)"', self._head)):
                    ticket = re.search(rb"(?i)harbinger-ticket: *(\S+)", self._head)
                    self._try = {"name": name[1].decode(), "ticket": ticket and ticket[1].decode(), "t0": now()}
                while self._switches.hold_writes.is_set():
                    await asyncio.sleep(0.1)
                server.write(data)

    async def pass_replies(self, server: asyncio.StreamReader, client: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError):
            while data := await server.read(65536):
                self._head = b""
                if self._try:
                    self._try["status"], luck = int(data.split()[1]), random.random()
                    if luck < LOST_SHARE:
                        return
                    if luck < LOST_SHARE + DELAYED_SHARE:
                        await asyncio.sleep(DELAY_S)
                    self.end_try()
                client.write(data)

    def end_try(self) -> None:
        if self._try:
            self._save("java try", **{"server": self._server, "status": 0, **self._try, "t1": now()})
            self._try = None


async def _relay(
    recorder: Recorder, switches: Switches, n: int, requests: asyncio.StreamReader, client: asyncio.StreamWriter
) -> None:
    connection = _Connection(recorder, switches, n)
    with contextlib.closing(client), contextlib.suppress(OSError):
        replies, server = await asyncio.open_connection(address(n), HTTP_PORT)
        with contextlib.closing(server):
            ways = connection.pass_requests(requests, server), connection.pass_replies(replies, client)
            tasks = [asyncio.create_task(way) for way in ways]
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            connection.end_try()
            for task in tasks:
                task.cancel()


async def serve(recorder: Recorder, switches: Switches, servers: list[int]) -> None:
    listeners = [
        await asyncio.start_server(functools.partial(_relay, recorder, switches, n), "127.0.0.1", FIRST_PORT + n)
        for n in servers
    ]
    await asyncio.gather(*(listener.serve_forever() for listener in listeners))
