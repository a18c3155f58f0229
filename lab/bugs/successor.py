"""Replaces a rig's cluster as docs/operating/runbooks/rescue.md says.

The new cluster has its credentials and data under `next`. Its servers take the ports of the old ones with their
numbers, and the rig's `token` and `servers` become its own. `rig.start` still starts a server of the old cluster.
"""

from rig import BASE, until

FILE = "rescued.jsonl.gz"
CREDENTIALS = "--credentials", "next/credentials"


def replace(rig, *survivors, plain=False, into=None, stopped=True):
    """The whole runbook, up to the restore of a regular backup. Gives what the rescue said.

    `plain` is for one survivor of four or more, whose rescue must be refused first.
    """
    rig.kill(*survivors)
    if plain:
        code, said = rescue(rig, *survivors)
        if code != 1 or "--as-plain-backup" not in said:
            print("BROKEN: the rescue of too few folders was not refused:", said)
            raise SystemExit(1)
    code, said = rescue(rig, *survivors, more=["--as-plain-backup"] * plain)
    _require(code == 0, said)
    create(rig, into or survivors)
    if "g" in rig.processes:
        restart_gateway(rig, *CREDENTIALS)
    code, restored = rig.command("restore", FILE, *["--old-cluster-stopped"] * stopped, server=rig.servers[0])
    _require(code == ("Sensors are missing from the file" in said), restored)
    return "\n".join(line for line in said.splitlines() if "goes on from" not in line)


def rescue(rig, *survivors, more=()):
    return rig.command("rescue", *(f"data{n}" for n in survivors), "--out", FILE, *more)


def create(rig, servers):
    _require(rig.command("init", "--dir", CREDENTIALS[1])[0] == 0, "init")
    rig.servers = list(servers)
    with open(rig.folder + "/next/credentials/operator.token") as file:
        rig.token = file.read().strip()
    for n in servers:
        start(rig, n)
    until(lambda: rig.call("POST", "/v1/cluster", server=servers[0])[0] in (200, 409), "the new cluster's creation")
    until(
        lambda: (status := rig.call("GET", "/v1/status", server=servers[0])[1]).get("health") == "healthy"
        and len(status["servers"]) == len(servers),
        "the new cluster's health",
    )


def start(rig, n, seeds=None):
    """Starts a server of the new cluster."""
    named = ",".join(f"s{i}=127.0.0.1:{BASE + 10 + i}" for i in seeds or rig.servers)
    places = "--address", f"127.0.0.1:{BASE + 10 + n}", "--http", f"127.0.0.1:{BASE + n}"
    rig._spawn(n, "index", "--name", f"s{n}", "--data", f"next/data{n}", *CREDENTIALS, *places, "--seed", named)


def restart_gateway(rig, *more):
    def starts():
        with open(rig.folder + "/g.log") as log:
            return log.read().count("ready")

    before = starts()
    rig.kill("g")
    rig._spawn("g", *rig.processes["g"].args[1:], *more)
    until(lambda: starts() > before, "the gateway")


def _require(holds, said):
    if not holds:
        print("The set-up failed:", said)
        raise SystemExit(2)
