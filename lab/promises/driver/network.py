"""A private network: a namespace for each server, one for the field, and a hub with the bridge and the clients.

Nothing here touches the machine's own network. A cut never stands between a client and a server, so that a server
which is cut off can still be asked.
"""

import contextlib
import ctypes
import fcntl
import itertools
import os
import struct
import subprocess
import sys
from collections.abc import Collection, Iterator

HUB = 200
FIELD = 100  # A node is a server's number, or this.
HTTP_PORT, PEER_PORT, GATEWAY_PORT = 20080, 20400, 20500
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def address(node: int) -> str:
    return f"10.213.0.{node}"


def _run(*command: str) -> None:
    subprocess.run(command, check=True)


class Network:
    def __init__(self, prefix: str, nodes: list[int]) -> None:
        self._prefix, self._nodes = prefix, nodes
        self._made: list[str] = []
        self._tables = itertools.count()

    def open(self) -> None:
        """Builds the network and moves this process into its hub. Call it before any thread starts."""
        hub = self._add("hub")
        _run("ip", "-n", hub, "link", "add", "bridge0", "up", "type", "bridge")
        _run("ip", "-n", hub, "address", "add", address(HUB) + "/24", "dev", "bridge0")
        for node in self._nodes:
            space = self._add(str(node))
            _run("ip", "-n", hub, "link", "add", f"to{node}", "type", "veth", "peer", "name", "eth0", "netns", space)
            _run("ip", "-n", hub, "link", "set", f"to{node}", "master", "bridge0", "up")
            _run("ip", "-n", space, "address", "add", address(node) + "/24", "dev", "eth0")
            _run("ip", "-n", space, "link", "set", "eth0", "up")
        with open("/run/netns/" + hub) as handle:
            if ctypes.CDLL(None, use_errno=True).setns(handle.fileno(), 0):
                raise OSError(ctypes.get_errno(), "cannot enter " + hub)

    def close(self) -> None:
        for space in self._made:
            subprocess.run(["ip", "netns", "delete", space], check=False)

    def inside(self, node: int) -> list[str]:
        """The words that run a command on a node."""
        return ["ip", "netns", "exec", f"{self._prefix}-{node}"]

    @contextlib.contextmanager
    def cut(
        self, node: int, peers: list[int], ways: Collection[str] = ("in", "out"), percent: int = 100, rule: str = "drop"
    ) -> Iterator[None]:
        """Drops packets between a node and some others. Cuts may overlap.

        Packets are always dropped as they arrive, since a drop on the way out would tell the sender.
        """
        sources_at = {peer: [node] for peer in peers} if "out" in ways else {}
        if "in" in ways:
            sources_at[node] = peers
        table = f"ip cut{next(self._tables)}"
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        self._at_once(
            {
                at: f"add table {table}; add chain {table} arriving {{ type filter hook input priority 0; }}; "
                f"add rule {table} arriving ip saddr {{ {', '.join(map(address, sources))} }} {chance} {rule}"
                for at, sources in sources_at.items()
            }
        )
        try:
            yield
        finally:
            self._at_once({at: f"delete table {table}" for at in sources_at})

    @contextlib.contextmanager
    def apart(self, sites: dict[int, str], round_trip_ms: float) -> Iterator[None]:
        """Delays the packets between nodes whose sites differ. Cuts work as before."""
        with contextlib.ExitStack() as undo:
            devices = {node: os.open("/dev/net/tun", os.O_RDWR) for node in sites}
            for node, device in devices.items():
                undo.callback(os.close, device)  # That also removes its routes.
                fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"far", TUN_WITHOUT_HEADER))
                _run("ip", "link", "set", "far", "netns", f"{self._prefix}-{node}")
                _run(*self.inside(node), "ip", "link", "set", "far", "up", "txqueuelen", "10000")
            program = os.path.join(os.path.dirname(__file__), "delay_line.py")
            words = [f"{node}:{device}" for node, device in devices.items()]
            line = subprocess.Popen(
                [sys.executable, "-I", program, str(round_trip_ms / 2000), *words], pass_fds=list(devices.values())
            )
            undo.callback(line.wait)
            undo.callback(line.kill)
            for node, peer in itertools.permutations(sites, 2):
                if sites[node] != sites[peer]:
                    _run(*self.inside(node), "ip", "route", "add", address(peer), "dev", "far", "src", address(node))
            yield

    def _at_once(self, scripts: dict[int, str]) -> None:
        for process in [subprocess.Popen([*self.inside(node), "nft", script]) for node, script in scripts.items()]:
            if process.wait():
                raise OSError(f"nft failed: {process.args!r}")

    def _add(self, name: str) -> str:
        space = f"{self._prefix}-{name}"
        _run("ip", "netns", "add", space)
        self._made.append(space)
        _run("ip", "-n", space, "link", "set", "lo", "up")
        return space
