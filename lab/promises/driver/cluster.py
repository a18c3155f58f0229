"""The real processes: servers with default settings, the field, the Java client and the operator's commands."""

import contextlib
import glob
import os
import resource
import shutil
import signal
import socket
import subprocess
import time
from random import Random
from typing import Any

import city
from driver.api import Token
from driver.network import FIELD, GATEWAY_PORT, HTTP_PORT, PEER_PORT, Network, address
from driver.recorder import Recorder, now

Process = subprocess.Popen[str]
HERE = os.path.dirname(os.path.abspath(__file__))
ROOT = os.getcwd()
HARBINGER = ROOT + "/bin/harbinger"


def url(server: int, port: int = HTTP_PORT) -> str:
    return f"http://{address(server)}:{port}"


def java(program: str) -> list[str]:
    """The words that run one of the driver's Java programs."""
    jdk = subprocess.check_output([ROOT + "/bin/find-jdk"], text=True).strip()
    flags = "-Xmx250m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"
    return [jdk + "/bin/java", *flags, "-cp", ROOT + "/cli/target/harbinger.jar", f"{HERE}/{program}.java"]


def kill(process: Process | None) -> None:
    if process:
        process.kill()
        process.wait()


class Cluster:
    def __init__(self, folder: str, servers: list[int], network: Network, recorder: Recorder, heap: str) -> None:
        self.folder, self.servers, self.network, self.heap = folder, servers, network, heap
        self._save = recorder.save
        self._processes: dict[int, Process] = {}
        self._field: Process | None = None
        self._java: Process | None = None
        self._stopped: set[int] = set()
        self._old_credentials: dict[int, str] = {}  # Of the servers that have a replaced cluster's.
        self.zones: dict[int, str] = {}  # Set it before the servers start.
        self.inits = 1
        self.damaged: int | None = None
        self.all_tokens: list[str] = []
        self.output = ""  # That of the last command.
        self.code: int | None = None  # Its exit code.
        self.token = Token(folder)
        self.token.set("")
        self.command("init")

    def take_token(self, path: str) -> None:
        with open(os.path.join(self.folder, path)) as file:
            self.all_tokens.append(file.read().strip())
        self.token.set(self.all_tokens[-1])

    def renew_credentials(self, keeping_the_old: list[int]) -> None:
        """Call it while every server is stopped. Those named stay with the old cluster until they are wiped."""
        old = f"credentials-{self.inits}"
        os.rename(self.folder + "/credentials", f"{self.folder}/{old}")
        self._old_credentials = {n: old for n in keeping_the_old}
        self.inits += 1
        self.command("init")

    def close(self) -> None:
        for process in *self._processes.values(), self._field, self._java:
            kill(process)

    def note(self, op: str, **event: Any) -> None:
        words = [
            time.strftime("%T"),
            op,
            *(str(value)[:120] for key, value in event.items() if key not in ("t0", "t1")),
        ]
        print(" ".join(words).replace("\n", " ") + "\n", end="", flush=True)
        self._save(op, **{"t0": now(), **event})

    def start(self, n: int, *more: str, seeds: list[int] | None = None, port: int = HTTP_PORT) -> None:
        self.note("process", did="start", server=n)
        self._processes[n] = self.spawn(
            f"s{n}",
            self.heap,
            *self.network.inside(n),
            HARBINGER,
            "index",
            "--name",
            f"s{n}",
            "--data",
            self.data(n),
            "--address",
            f"{address(n)}:{PEER_PORT}",
            "--http",
            f"{address(n)}:{port}",
            "--credentials",
            self._old_credentials.get(n, "credentials"),
            "--plain-http",
            *(["--zone", self.zones[n]] if n in self.zones else []),
            "--seed",
            ",".join(f"s{i}={address(i)}:{PEER_PORT}" for i in seeds or self.servers),
            *more,
        )
        self._stopped.discard(n)

    def create(self) -> None:
        self.take_token("credentials/operator.token")
        for n in self.servers:
            self.start(n, *["--create"] * (n == self.servers[0]))

    def signal(self, n: int, name: str) -> None:
        """KILL and TERM wait for the exit."""
        process = self._processes[n]
        if process.poll() is not None:
            self._note_death(n)
            return
        self.note("process", did=name, server=n)
        if name in ("KILL", "TERM"):
            self._stopped.add(n)
        process.send_signal(getattr(signal, "SIG" + name))
        if name == "TERM":
            self._time_notice(n)
        if name in ("KILL", "TERM"):
            try:
                process.wait(30)
            except subprocess.TimeoutExpired:
                kill(process)
            self._save("process", did="exit", server=n, t0=now())

    def throttle(self, n: int, length_s: float) -> None:
        """Stops a server for 60 ms in every 100, as a CPU quota would. It counts as running all the while."""
        end = time.time() + length_s
        while time.time() < end:
            for name, spell_s in (signal.SIGSTOP, 0.06), (signal.SIGCONT, 0.04):
                self._processes[n].send_signal(name)
                time.sleep(spell_s)

    def revive(self) -> None:
        """Starts any server that stopped unasked."""
        for n, process in list(self._processes.items()):
            if process.poll() is not None and n not in self._stopped:
                self._note_death(n)
                if n == self.damaged:  # That has broken P51. Emptying the folder lets the run go on.
                    self.wipe(n)
                self.start(n)

    def running(self) -> list[int]:
        return [n for n, process in self._processes.items() if process.poll() is None]

    def data(self, n: int) -> str:
        return f"{self.folder}/data{n}"

    def wipe(self, n: int) -> None:
        self.note("disk", did="wipe", server=n)
        self._old_credentials.pop(n, None)
        shutil.rmtree(self.data(n), ignore_errors=True)

    def keep_folder(self, n: int) -> None:
        """Copies the folder of a stopped server."""
        self.forget_folder(n)
        os.makedirs(self.data(n), exist_ok=True)  # A wiped server may have stopped before it made one.
        shutil.copytree(self.data(n), self.data(n) + ".old")

    def forget_folder(self, n: int) -> None:
        shutil.rmtree(self.data(n) + ".old", ignore_errors=True)

    def has_old_folder(self, n: int) -> bool:
        return os.path.isdir(self.data(n) + ".old")

    def put_back_old_folder(self, n: int) -> None:
        self.note("disk", did="old folder", server=n)
        shutil.rmtree(self.data(n))
        shutil.copytree(self.data(n) + ".old", self.data(n))

    def note_files_set_aside(self, servers: list[int]) -> None:
        for n in servers:
            self.note("set aside", server=n, files=len(glob.glob(self.data(n) + "/written-off-*")))

    def damage(self, n: int, random: Random) -> None:
        """Spoils one file of a stopped server."""
        self.damaged = n
        names = [name for name in sorted(os.listdir(self.data(n))) if os.path.getsize(f"{self.data(n)}/{name}")]
        kinds = sorted({name.split("-")[0] for name in names})
        kind = random.choice(kinds + ["log", "snapshot"] * 2 if "log" in kinds else kinds or [""])
        for name in random.choices(named, k=1) if (named := [x for x in names if x.split("-")[0] == kind]) else ():
            path, how = f"{self.data(n)}/{name}", random.choice(["flip", "flip", "zero", "cut", "delete"])
            at = random.randrange(os.path.getsize(path))
            self.note("disk", did="damage", server=n, file=name, how=how, at=at)
            if how == "delete":
                os.remove(path)
            elif how == "cut":
                os.truncate(path, at)
            else:
                with open(path, "r+b") as file:
                    file.seek(at)
                    old = file.read(1 if how == "flip" else 4096)
                    file.seek(at)
                    file.write(bytes([old[0] ^ 16]) if how == "flip" else bytes(len(old)))

    def limit_files(self, n: int, size: int) -> None:
        """Makes a server's writes fail past this size of a file, as on a full disk."""
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(self._processes[n].pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def start_field(self) -> None:
        traces = ["--traces", os.path.abspath(folder)] if (folder := os.environ.get("TRACES")) else []
        self._field = self.spawn(
            "field",
            "400m",
            *self.network.inside(FIELD),
            HARBINGER,
            "field",
            HERE + "/city.yaml",
            *traces,
            "--credentials",
            "credentials",
            "--dir",
            ".",
            "--host",
            address(FIELD),
            "--base-port",
            str(GATEWAY_PORT),
            "--control",
        )

    def kill_field(self) -> None:
        kill(self._field)

    def tell_field(self, command: str) -> None:
        assert self._field
        print(command, file=self._field.stdin, flush=True)

    def start_java_client(self, key: str) -> None:
        """It stops when its input closes."""
        spots = " ".join(f"{lat},{lon}" for lat, lon in city.SPOTS)
        self._java = self.spawn(
            "java-client",
            "",
            *java("JavaApp"),
            "record",
            ",".join(map(url, self.servers)),
            spots,
            HARBINGER_API_KEY=key,
        )

    def stop_java_client(self) -> None:
        if self._java and self._java.stdin:
            self._java.stdin.close()
            self._java.wait(30)

    def command(self, *words: str, timeout_s: float = 240, **variables: str) -> bool:
        """Runs one of the operator's commands, and returns whether it succeeded."""
        environment = {
            **os.environ,
            "JAVA_OPTS": "-Xmx300m",
            "HARBINGER_TOKEN": self.token.get(),
            "HARBINGER_URL": ",".join(map(url, self.running() or self.servers)),
            **variables,
        }
        t0 = now()
        try:
            done = subprocess.run(
                [HARBINGER, *words],
                cwd=self.folder,
                env=environment,
                capture_output=True,
                text=True,
                timeout=timeout_s,
                check=False,
            )
            code, output = done.returncode, (done.stdout + done.stderr)[-1500:]
        except subprocess.TimeoutExpired:
            code, output = None, "did not end"
        self.code, self.output = code, output
        self.note("command", words=" ".join(words), code=code, output=output, t0=t0, t1=now())
        return code == 0

    def _time_notice(self, n: int) -> None:
        """Records for how long a stopping server goes on listening."""
        t0 = last_open = now()
        with contextlib.suppress(OSError):
            while (tried := now()) < t0 + 30_000:
                socket.create_connection((address(n), HTTP_PORT), timeout=5).close()
                last_open = tried
                time.sleep(0.05)
        self._save("notice", server=n, t0=t0, t1=last_open)

    def _note_death(self, n: int) -> None:
        if n not in self._stopped:
            self._stopped.add(n)
            self.note("process", did="stopped unasked", server=n, code=self._processes[n].returncode)

    def spawn(self, log: str, heap: str, *command: str, **environment: Any) -> Process:
        with open(f"{self.folder}/{log}.log", "a") as out:
            return subprocess.Popen(
                command,
                cwd=self.folder,
                env={**os.environ, "JAVA_OPTS": "-Xmx" + heap, **environment},
                stdin=subprocess.PIPE,
                stdout=out,
                stderr=out,
                text=True,
            )
