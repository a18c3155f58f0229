"""Backups, restores, exports and imports, each while a server dies."""

import gzip
import json

import city
from driver.api import trim
from driver.audits import Audits
from driver.faults import Faults
from driver.jobs import insist, together
from driver.recorder import now
from driver.recoveries import Recoveries


class Backups:
    def __init__(self, faults: Faults, audits: Audits, recoveries: Recoveries) -> None:
        self.faults, self.health = faults, faults.health
        self.cluster, self.api, self.random = faults.cluster, faults.api, faults.random
        self.audits, self.recoveries, self._backups = audits, recoveries, 0
        self._inits: dict[str, int] = {}  # By file, which cluster it is of.

    def back_up(self) -> str:
        """Takes a backup under load while a server dies. Returns its file."""
        self._backups += 1
        file, t0, done = f"backup{self._backups}.jsonl.gz", now(), []
        self._inits[file] = self.cluster.inits
        together(lambda: done.append(self.cluster.command("backup", file)), lambda: self.faults.kill_one(after_s=2))
        if not done[0]:
            self.health.heal()
            t0 = now()
            insist(lambda: self.cluster.command("backup", file), "the backup", 3)
        with gzip.open(f"{self.cluster.folder}/{file}", "rt") as lines:
            head, *rest = map(json.loads, lines)
        sensors = [[state["id"], trim(state)] for state in rest if "id" in state]
        self.api.save(
            "backup",
            file=file,
            sensors=sensors,
            gateways=[gateway["id"] for gateway in head["gateways"]],
            kinds=[kind["name"] for kind in head["kinds"]],
            t0=t0,
            t1=now(),
        )
        self.health.heal()
        return file

    def restore(self, file: str, new_cluster: bool) -> None:
        """A server dies during the first try."""
        t0, done = now(), []
        words = "restore", file, *["--old-cluster-stopped"] * (self._inits[file] != self.cluster.inits)

        def restore() -> bool:
            """One that added all it has still fails if sensors that are newer than the backup were lost."""
            return self.cluster.command(*words) or not new_cluster and "that the cluster lacked" in self.cluster.output

        together(lambda: done.append(restore()), lambda: self.faults.kill_one(after_s=4))
        if not done[0]:
            insist(restore, "the restore", 10)
        if new_cluster:
            insist(lambda: self.cluster.command("keys", "restore", file, "--all"), "the restore of the keys", 10)
        else:
            self.recoveries.abandon_missing("a restore")
        self.cluster.note("restored", file=file, new_cluster=new_cluster, t0=t0, t1=now())
        self.health.wait_for("healthy after a restore", lambda status: status["health"] == "healthy", 120)
        self.audits.audit("after a restore")

    def export(self) -> None:
        """An export under load while a server dies. Then one at rest, which is imported again."""
        t0, done = now(), []
        together(
            lambda: done.append(self.cluster.command("export", "--out", "export.jsonl")),
            lambda: self.faults.kill_one(after_s=3),
        )
        if done[0]:
            with open(self.cluster.folder + "/export.jsonl") as lines:
                listed = [[row["id"], row.get("name")] for row in map(json.loads, lines)]
            self.api.save("export", listed=listed, t0=t0, t1=now())
        self.health.heal()
        with self.audits.writes_held():
            t0, file = now(), "export." + self.random.choice(["csv", "geojson", "jsonl"])
            before = self.health.read_back()
            imported = self.cluster.command("export", "--out", file) and self.cluster.command("import", file)
            after, kept = self.health.read_back(), (*city.FIELDS, "version", "model_version")
            changed = [
                id
                for id in city.EVERY
                if any(before.get(id, {}).get(field) != after.get(id, {}).get(field) for field in kept)
            ]
            self.api.save("import", file=file, done=imported, changed=changed[:9], t0=t0, t1=now())
