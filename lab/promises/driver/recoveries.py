"""The operator's part in a forced recovery."""

import os
import re
import secrets

import city
from driver.api import fingerprint
from driver.health import Health
from driver.jobs import GaveUp, insist
from driver.recorder import now

PUSH = {"id": "never-registered", "value": 1, "taken_at": "2020-01-01T00:00:00Z"}


class Recoveries:
    def __init__(self, health: Health) -> None:
        self.health, self.cluster, self.api = health, health.cluster, health.api
        self._ticket = self._push_key = self._revoked_key = ""

    def take_what_a_recovery_ends(self) -> None:
        """Call it before the loss."""
        self._ticket = insist(lambda: self.api.operate("POST", "/v1/tickets")[1], "taking a ticket")["ticket"]
        key = {"push": city.GATEWAYS[0], "new_secret": True}
        self._push_key = insist(lambda: self.api.operate("PUT", "/v1/keys/pusher", key)[1], "adding a key")["secret"]

    def try_recovery(self, what: str, named: list[int]) -> None:
        body = {"lost_servers": [f"s{n}" for n in named], "new_token": secrets.token_urlsafe(32)}
        exchange, _ = self.api.operate("POST", "/v1/recoveries", body, server=self.cluster.running()[0], timeout_s=60)
        self.cluster.note("wrong recovery", what=what, **exchange)

    def recover(self, lost: list[int], everything: bool = False, stopped: bool = True) -> None:
        t0, names = now(), ",".join(f"s{n}" for n in lost)
        old = self.cluster.token.get()
        tries = next((n for n in range(1, 5) if self._run_recovery(names, stopped)), None)
        replaced = fingerprint(old) if self.cluster.token.get() != old else None
        self.cluster.note("recovered", tries=tries, everything=everything, replaced=replaced, t0=t0, t1=now())
        if not tries:
            raise GaveUp("the recovery kept failing")
        self.health.wait_for(
            "led after a recovery", lambda status: all(group["leader"] for group in status["groups"]), 60
        )
        ticket = {"Harbinger-Ticket": self._ticket}
        exchange, _ = self.api.operate("DELETE", "/v1/keys/unused", None, ticket, server=self.cluster.running()[0])
        self.api.save("outdated", what="a ticket", **exchange)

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

    def _run_recovery(self, names: str, stopped: bool) -> bool:
        """A recovery of the metadata replaces the token, and the old one must then be refused."""
        old = self.cluster.token.get()
        file, word = f"recovered-{now():.0f}.token", ["--old-cluster-stopped"] * stopped
        done = self.cluster.command("servers", "recover", "--lost", names, "--out", file, *word)
        if done and (saved := re.search(r"new token is in force.*?(recovered-\d+\.token[.\d]*)", self.cluster.output)):
            self.cluster.take_token(saved[1])
            for n in self.cluster.running():
                request = "PUT", "/v1/sensors/s2000", city.new_row(city.STILL[0])
                exchange, _ = self.api.http.call(*request, {"Authorization": "Bearer " + old}, server=n)
                self.api.save("closed", replaced_token=True, request=request[:2], **exchange)
                exchange, _ = self.api.http.call("GET", "/v1/status", None, {"Authorization": "Bearer " + old}, n)
                self.api.save("outdated", what="the old token", **exchange)
            self._revoked_key = self._push_key
        return done
