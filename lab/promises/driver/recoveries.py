"""The operator's part in a forced recovery."""

import os
from time import sleep

import city
from driver.api import fingerprint
from driver.faults import Faults
from driver.jobs import GaveUp, insist
from driver.recorder import now
from driver.rescues import Rescue

PUSH = {"id": "never-registered", "value": 1, "taken_at": "2020-01-01T00:00:00Z"}


class Recoveries:
    def __init__(self, faults: Faults) -> None:
        self.faults, self.health, self.cluster, self.api = faults, faults.health, faults.cluster, faults.api
        self._ticket = self._push_key = self._revoked_key = ""

    def take_what_a_recovery_ends(self) -> None:
        """Call it before the loss."""
        self._ticket = insist(lambda: self.api.operate("POST", "/v1/tickets")[1], "taking a ticket")["ticket"]
        key = {"push": city.GATEWAYS[0], "new_secret": True}
        self._push_key = insist(lambda: self.api.operate("PUT", "/v1/keys/pusher", key)[1], "adding a key")["secret"]

    def try_recovery(self, what: str, named: list[int]) -> None:
        body = {"lost_servers": [f"s{n}" for n in named]}
        exchange, _ = self.api.operate("POST", "/v1/recoveries", body, server=self.cluster.running()[0], timeout_s=60)
        self.cluster.note("wrong recovery", what=what, **exchange)

    def recover(self, lost: list[int], everything: bool = False, stopped: bool = True) -> Rescue | None:
        """Gives the rescue, if the recovery was refused. `stopped` is then for its restore."""
        t0, names = now(), ",".join(f"s{n}" for n in lost)
        old, rescue = self.cluster.token.get(), None
        tries = next((n for n in range(1, 5) if self._run_recovery(names)), None)
        if tries and self.cluster.code:
            rescue = Rescue(self.faults, lost)
            rescue.run(stopped)
        replaced = fingerprint(old) if rescue else None
        everything = everything or bool(rescue)
        self.cluster.note(
            "recovered", tries=tries, everything=everything, rescued=bool(rescue), replaced=replaced, t0=t0, t1=now()
        )
        if not tries:
            raise GaveUp("the recovery kept failing")
        self.health.wait_for(
            "led after a recovery", lambda status: all(group["leader"] for group in status["groups"]), 60
        )
        ticket = {"Harbinger-Ticket": self._ticket}
        exchange, _ = self.api.operate("DELETE", "/v1/keys/unused", None, ticket, server=self.cluster.running()[0])
        self.api.save("outdated", what="the old cluster's ticket" if rescue else "a ticket", **exchange)
        if rescue:
            self._try_old_token(old)
            self._revoked_key = self._push_key
        return rescue

    def confirm_keys(self) -> None:
        """Call it after a recovery of the metadata."""
        self._try_key(confirmed=False)
        insist(lambda: self.cluster.command("keys", "confirm", "--all"), "confirming the keys", 3)
        sleep(2)  # A change to a key takes a second to apply.
        self._try_key(confirmed=True)

    def try_revoked_key(self) -> None:
        """Call it once the cluster has healed. A server that hears too few others gives an unknown key a 503."""
        for n in self.cluster.running() if self._revoked_key else ():
            exchange, _ = self.api.http.call("POST", "/v1/readings", [PUSH], {"X-Api-Key": self._revoked_key}, n)
            self.api.save("outdated", what="a push key", **exchange)

    def recover_needlessly(self) -> None:
        """Runs the command without `--lost` on a healthy cluster."""
        before, _ = self.api.operate("GET", "/v1/settings")
        done = self.cluster.command("servers", "recover")
        after, _ = self.api.operate("GET", "/v1/settings")
        self.api.save("needless recovery", done=done, generation_before=before.get("generation"), **after)

    def abandon_missing(self, after: str) -> None:
        """Sensors that are known to be lost keep answers incomplete until the operator gives them up."""
        if insist(lambda: self.api.operate("GET", "/v1/restores/basis")[1], "asking what is missing")["incomplete"]:
            self.cluster.note("missing", after=after, problems=insist(self.api.status, "the status")["problems"])
            self.try_to_copy()
            insist(lambda: self.cluster.command("restore", "--abandon"), "abandoning what is missing", 10)
        self.api.save("nothing missing", t0=now(), t1=now())

    def try_to_copy(self) -> None:
        """Call it while sensors are missing."""
        for *words, file in ("backup", "refused.jsonl.gz"), ("export", "--out", "refused.jsonl"):
            done = self.cluster.command(*words, file)
            saved = os.path.exists(f"{self.cluster.folder}/{file}")
            self.api.save("copy with a hole", command=words[0], done=done, saved=saved, t0=now())

    def _run_recovery(self, names: str) -> bool:
        """Says whether it has ended, or has named the rescue."""
        return self.cluster.command("servers", "recover", "--lost", names) or "harbinger rescue" in self.cluster.output

    def _try_key(self, confirmed: bool) -> None:
        for n in self.cluster.running():
            exchange, _ = self.api.http.call("POST", "/v1/readings", [PUSH], {"X-Api-Key": self._push_key}, n)
            self.api.save("key after a recovery", confirmed=confirmed, **exchange)

    def _try_old_token(self, old: str) -> None:
        for n in self.cluster.running():
            request = "PUT", "/v1/sensors/s2000", city.new_row(city.STILL[0])
            exchange, _ = self.api.http.call(*request, {"Authorization": "Bearer " + old}, server=n)
            self.api.save("closed", replaced_token=True, request=request[:2], **exchange)
            exchange, _ = self.api.http.call("GET", "/v1/status", None, {"Authorization": "Bearer " + old}, n)
            self.api.save("outdated", what="the old token", **exchange)
