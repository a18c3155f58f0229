"""The operator's part in a rescue, and in the new cluster that follows it."""

from pathlib import Path

from driver.cluster import url
from driver.faults import Faults
from driver.jobs import GaveUp, insist
from driver.network import HTTP_PORT

UNPUBLISHED_PORT = HTTP_PORT + 1
TOKEN = "credentials/operator.token"


class Rescue:
    """The survivors' machines become the new cluster. No client knows their port until the restore has ended."""

    def __init__(self, faults: Faults, lost: list[int]) -> None:
        self.faults, self.cluster, self.lost, self.survivors = faults, faults.cluster, lost, faults.others(*lost)
        self.file = f"backup-of-rescue{self.cluster.inits}.jsonl.gz"
        self.stops_old_cluster = True

    def run(self, stopped: bool) -> None:
        for n in self.survivors:
            self.cluster.signal(n, "KILL")
        lacks_sensors = self._rescue()
        self.cluster.renew_credentials(keeping_the_old=self.lost)
        self.faults.kill_field(0)
        for n in self.survivors:
            self.cluster.wipe(n)
            self.cluster.start(n, seeds=self.survivors, port=UNPUBLISHED_PORT)
        insist(lambda: self._command("create"), "creating the new cluster", 5)
        restored = self._command("restore", self.file, *["--old-cluster-stopped"] * stopped)
        self.cluster.note("rescue restored", lacks_sensors=lacks_sensors, said_to_be_whole=restored)
        insist(lambda: self._command("keys", "restore", self.file, "--all"), "the restore of the keys", 3)
        for n in self.survivors:
            self.cluster.signal(n, "KILL")
        self.cluster.take_token(TOKEN)
        for n in self.survivors:
            self.cluster.start(n, seeds=self.survivors)
        insist(lambda: self.faults.api.operate("GET", "/v1/restores/basis")[1], "the new cluster's start")

    def confirm(self) -> None:
        """Says that the old cluster has stopped. That restores the file again, so remove nothing before it."""
        self.cluster.command("restore", self.file, "--old-cluster-stopped")
        if "that the cluster lacked" not in self.cluster.output:
            raise GaveUp("the second restore failed")

    def let_grow(self) -> None:
        """Readies a cluster of one for more servers."""
        if len(self.survivors) == 1:
            self.cluster.signal(self.survivors[0], "KILL")  # P57 times each TERM, but a lone server gives no notice.
            self.cluster.start(self.survivors[0])
            home = url(self.survivors[0])
            insist(lambda: self.cluster.command("servers", "recover", HARBINGER_URL=home), "the growth step", 5)

    def _rescue(self) -> bool:
        """Says whether sensors are missing."""
        words = "rescue", *map(self.cluster.data, self.survivors), "--out", self.file
        heap = f"-Xmx{int(self.cluster.heap[:-1]) * len(self.survivors)}{self.cluster.heap[-1]}"
        if not self.cluster.command(*words, JAVA_OPTS=heap):
            self.stops_old_cluster = False
            too_few = "--as-plain-backup saves" in self.cluster.output
            if not (too_few and self.cluster.command(*words, "--as-plain-backup", JAVA_OPTS=heap)):
                raise GaveUp("the rescue failed")
        return "Sensors are missing from the file" in self.cluster.output

    def _command(self, *words: str) -> bool:
        token = Path(self.cluster.folder, TOKEN).read_text().strip()
        first = url(self.survivors[0], UNPUBLISHED_PORT)
        return self.cluster.command(*words, HARBINGER_TOKEN=token, HARBINGER_URL=first)
