"""What does need an operator: a lost majority, a lost shard and a lost cluster."""

import contextlib
from collections.abc import Iterator
from time import sleep

import city
from driver.audits import Audits
from driver.backups import Backups
from driver.bystanders import Bystanders
from driver.faults import Faults
from driver.jobs import GaveUp, insist, together
from driver.power_cuts import LONG_STOP_S, ask_while_it_waits
from driver.recorder import now
from driver.recoveries import Recoveries
from driver.rescues import Rescue
from driver.switches import Switches
from events import Json

OLD_CLUSTER_S = 30
RESUMING_S = 260 + 15  # The old cluster may have read until it was said to be stopped, so budgets are spent anew.


class Disasters:
    def __init__(self, faults: Faults, switches: Switches) -> None:
        self.faults, self.switches = faults, switches
        self.cluster, self.api, self.random = faults.cluster, faults.api, faults.random
        self.health = faults.health
        self.audits, self.recoveries = Audits(self.health, switches), Recoveries(faults)
        self.backups = Backups(faults, self.audits, self.recoveries)

    def recovery(self, rough: bool = False) -> None:
        """Most holders of a shard are lost for good, just after one of the others was cut off.

        If it is rough, they then start on their folders, and not on empty ones. After a rescue they must wait there.
        """
        shard = self.random.choice(self._shards(self.health.heal(0)))
        lagging, *lost = self.random.sample(shard, 1 + (len(shard) + 1) // 2)
        old_token = self.cluster.token.get()
        with self.faults.fault("recovery", lost):
            self._lose(lost, lagging)
            self.recoveries.try_recovery("names a server that answers", lost + [lagging])
            self.recoveries.try_recovery("leaves out a silent server", lost[:1])
            rescue = self.recoveries.recover(lost, everything=len(shard) == len(self.cluster.servers))
            self.recoveries.abandon_missing("a recovery")
            if rough:
                sleep(8)  # For writes that the lost servers lack.
            if rough and rescue and rescue.stops_old_cluster:
                self._try_old_cluster(lost, old_token)
            self.replace(lost, rescue, wiped=not rough)
        self.health.heal()
        if rough and not rescue:
            self.cluster.note_files_set_aside(lost)
        with self.audits.writes_held():
            self.audits.audit("after a recovery")

    def in_place(self) -> None:
        """A power cut costs just under half of the metadata voters. After the recovery they return on their folders."""
        voters = self.voters(self.health.heal(0))
        lost = self.random.sample(voters, (len(voters) - 1) // 2)
        survivors = self.faults.others(*lost)
        with self.faults.fault("recovery", self.cluster.servers):
            with self.losing(lost):
                together(*[lambda n=n: self.cluster.signal(n, "KILL") for n in survivors])
            sleep(LONG_STOP_S)
            self.start_on_their_folders(survivors)
            for attempt in ask_while_it_waits(self.api, self.random.choice(survivors), 15):
                self.api.save("waiting", since="a power cut that cost voters", **attempt)
            if self.recoveries.recover(lost, everything=True):
                raise GaveUp("most servers survived, and the recovery named a rescue")
            self.recoveries.confirm_keys()
            self.recoveries.abandon_missing("a recovery")
            sleep(8)  # For writes that the lost servers lack.
            self.replace(lost, None, wiped=False)
        self.health.heal()
        self.cluster.note_files_set_aside(lost)
        with self.audits.writes_held():
            self.audits.audit("after a recovery")

    def shard_loss(self) -> None:
        """All holders of a shard are lost, though not all of the metadata's. The backup fills the hole."""
        file = self.backups.back_up()
        status = self.health.heal(0)
        choices = [shard for shard in self._shards(status) if set(shard) != set(self.voters(status))]
        if not choices:
            self.cluster.note("skipped", what="no shard can be lost without the metadata")
            return
        self._lose_shard(status, self.random.choice(choices), file)

    def local_loss(self) -> None:
        """A shard is lost while the metadata keeps its majority. On few servers that takes shards of three copies."""
        self._set_replicas(3)
        file = self.backups.back_up()
        status = self.health.heal(0)
        voters = set(self.voters(status))
        choices = [shard for shard in self._shards(status) if 2 * len(voters - set(shard)) > len(voters)]
        if choices:
            self._lose_shard(status, self.random.choice(choices), file, local=True)
        else:
            self.cluster.note("skipped", what="no shard can be lost without the metadata's majority")
        self._set_replicas(5)

    def minority(self, length_s: float) -> None:
        """Most of the metadata voters are lost, and the operator takes this long to say that they have stopped."""
        voters = self.voters(self.health.heal(0))
        lost = self.random.sample(voters, len(voters) // 2 + 1)
        with self.faults.fault("recovery", lost):
            self._lose(lost)
            with self.audits.writes_held():
                rescue = self.recoveries.recover(lost, stopped=False)
                if not rescue:
                    raise GaveUp("a minority of the metadata's voters was recovered in place")
                t0 = now()
                self.recoveries.abandon_missing("a recovery")
                self.replace(lost, rescue)
                sleep(length_s)
                t1 = now()
                rescue.confirm()
                self.recoveries.abandon_missing("a recovery")
            sleep(RESUMING_S)
            self.cluster.note("confirmation withheld", t0=t0, t1=t1, resumed_by=now())
        self.health.heal()
        with self.audits.writes_held():
            self.audits.audit("after a recovery")

    def restore(self) -> None:
        """The whole cluster is lost some time after its backup, and restored into a new one."""
        file = self.backups.back_up()
        sleep(15)
        with self.faults.fault("restore", self.cluster.servers), self.audits.writes_held():
            self.switches.whole_writes_only.set()
            for n in self.cluster.servers:
                self.cluster.signal(n, "KILL")
                self.cluster.wipe(n)
                self.cluster.forget_folder(n)
            self.cluster.note("new cluster")
            self.cluster.renew_credentials(keeping_the_old=[])
            self.faults.kill_field(0)
            self.cluster.create()
            self.health.wait_for("created", lambda status: status["health"] == "healthy", 120)
            self.backups.restore(file, new_cluster=True)
        self.health.heal()

    @contextlib.contextmanager
    def losing(self, lost: list[int], shard_sensors: int = 0) -> Iterator[None]:
        """Kills these servers at the end. Writes from `t0` on may be held by them alone."""
        self.switches.whole_writes_only.set()
        self.recoveries.take_what_a_recovery_ends()
        sleep(3)
        t0 = now() - 1000
        yield
        together(*[lambda n=n: self.cluster.signal(n, "KILL") for n in lost])
        self.cluster.note("loss", servers=lost, shard_sensors=shard_sensors, t0=t0, t1=now())

    def replace(self, lost: list[int], rescue: Rescue | None, wiped: bool = True) -> None:
        """Only an empty server with the new credentials can join the cluster that follows a rescue."""
        for n in self.cluster.servers:
            self.cluster.forget_folder(n)
        for n in set(lost) & set(self.cluster.running()):
            self.cluster.signal(n, "KILL")
        if rescue:
            rescue.let_grow()
        for n in lost:
            if wiped or rescue:
                self.cluster.wipe(n)
            self.cluster.start(n)

    def start_on_their_folders(self, lost: list[int]) -> None:
        for n in lost:
            self.cluster.start(n)

    def _try_old_cluster(self, lost: list[int], old_token: str) -> None:
        """The usual traffic is kept away, since it has the new cluster's token and cursors."""
        for n in lost:
            self.switches.shunned[n] = True
        self.start_on_their_folders(lost)
        headers, end = {"Authorization": "Bearer " + old_token}, now() + OLD_CLUSTER_S * 1000
        search = f"/v1/search?kind={city.KINDS[0]}&gte=1&wait_ms=0&limit=1"
        while now() < end:
            n = self.random.choice(lost)
            write, _ = self.api.http.call(
                "PUT", "/v1/sensors/in-old-cluster", city.new_row(city.STILL[0]), headers, n, 2
            )
            answer = self.api.http.call("GET", search, None, headers, n, 5)[1]
            if write["status"] >= 0:
                self.api.save(
                    "old cluster asked", served=write["status"] == 200 or bool(answer and answer["complete"]), **write
                )
            sleep(0.2)
        for n in lost:
            self.cluster.signal(n, "KILL")
            self.switches.shunned[n] = False

    def _shards(self, status: Json) -> list[list[int]]:
        return [
            [int(name[1:]) for name in group["members"]]
            for group in status["groups"]
            if group["holds"] in city.KINDS and group["sensors"]
        ]

    def voters(self, status: Json) -> list[int]:
        return [int(name[1:]) for group in status["groups"] if group["holds"] == "map" for name in group["members"]]

    def _set_replicas(self, count: int) -> None:
        def is_applied() -> bool:
            status = self.api.status()
            copies = min(count, len(self.cluster.servers))
            return status is not None and all(len(shard) == copies for shard in self._shards(status))

        with self.faults.fault("replicas", gentle=True, count=count):
            insist(lambda: self.cluster.command("settings", f"replicas={count}"), "setting the copies", 3)
            insist(is_applied, "waiting for the copies", 200)
        self.health.heal()

    def _lose_shard(self, status: Json, lost: list[int], file: str, local: bool = False) -> None:
        with self.faults.fault("shard loss", lost, local=local):
            sensors = sum(
                group["sensors"]
                for group in status["groups"]
                if group["holds"] in city.KINDS and set(group["members"]) == {f"s{n}" for n in lost}
            )
            self._lose(lost, shard_sensors=sensors)
            with contextlib.ExitStack() as meanwhile:
                if local:
                    meanwhile.enter_context(Bystanders(self.api, self.faults.rows, self.cluster.running()).asking())
                self.replace(lost, self.recoveries.recover(lost))
                self.health.wait_for(
                    "whole after a recovery",
                    lambda status: all(group["leader"] and group["copies"] >= 3 for group in status["groups"]),
                    120,
                )
            with self.audits.writes_held():
                self.audits.audit("before a restore")
                self.recoveries.try_to_copy()
                self.backups.restore(file, new_cluster=False)
        self.health.heal()

    def _lose(self, lost: list[int], lagging: int | None = None, shard_sensors: int = 0) -> None:
        with contextlib.ExitStack() as cuts, self.losing(lost, shard_sensors):
            if lagging:
                cuts.enter_context(self.cluster.network.cut(lagging, self.faults.others(lagging)))
                sleep(self.random.choice([0, 3, 7, 15, 25]))
        sleep(12)
