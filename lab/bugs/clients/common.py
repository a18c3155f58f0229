"""What the scripts in this folder share: the two proxy recipes, the two clients as processes, raw watches and cuts."""

import datetime
import http.client
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import threading
import time

from rig import BASE, HARBINGER, PROXY_PORT, ROOT, Rig, java, until

CONTROL = "--control" in sys.argv
JS_CLIENT = next(
    (p for p in (ROOT + "/web/src/main/client/index.js", ROOT + "/javascript-client/index.js") if os.path.exists(p)),
    None,
)


def iso(seconds=None):
    when = datetime.datetime.fromtimestamp(seconds or time.time(), datetime.timezone.utc)
    return when.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def fail(why):
    print("The set-up failed:", why)
    raise SystemExit(2)


def insist(rig, *request, **more):
    """Repeats a request of the set-up until it gets a 200, as a busy machine may need."""
    return until(lambda: (r := rig.call(*request, **more))[0] == 200 and [r[1]], str(request[:2]), 90)[0]


def listens(port):
    try:
        socket.create_connection(("127.0.0.1", port), 1).close()
        return True
    except OSError:
        return False


class Proxy:
    """deploy/nginx.conf or deploy/haproxy.cfg, with other addresses and without TLS."""

    def __init__(self, which, folder, ports, port=PROXY_PORT):
        self.port, self.prefix = port, "/sensors" if which == "nginx" else ""
        self.url = f"http://127.0.0.1:{port}{self.prefix}"
        program = shutil.which(which, path=os.environ["PATH"] + ":/usr/sbin") or fail(which + " is not installed")
        recipe = open(ROOT + ("/deploy/nginx.conf" if which == "nginx" else "/deploy/haproxy.cfg")).read()
        for n in (1, 2, 3):
            recipe = recipe.replace(f"index{n}.example.org:8080", f"127.0.0.1:{ports[(n - 1) % len(ports)]}")
        recipe = re.sub(r"(listen|bind) :?443[^;\n]*", rf"\1 127.0.0.1:{port}", recipe)
        recipe = re.sub(r"(?m)^ *(default-server ssl|proxy_ssl|ssl_).*", "", recipe).replace("https://", "http://")
        path = f"{folder}/{which}{port}.conf"
        self.log = f"{folder}/{which}{port}.log"
        if which == "nginx":
            temporary = "".join(
                f"{n}_temp_path {folder}/nginx-{n};\n" for n in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
            )
            recipe = (
                f"daemon off; master_process off; pid {folder}/nginx.pid; error_log stderr warn;\n"
                f"events {{}}\nhttp {{\naccess_log off;\n{temporary}{recipe}}}\n"
            )
        open(path, "w").write(recipe)
        words = ["-e", "stderr", "-p", folder, "-c", path] if which == "nginx" else ["-db", "-f", path]
        with open(self.log, "w") as log:
            self.process = subprocess.Popen([program, *words], stdout=log, stderr=log)

    def __enter__(self):
        until(lambda: listens(self.port), "the proxy", 30)
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def call(self, rig, method, path, *body, **more):
        return rig.call(method, self.prefix + path, *body, server=self.port - BASE, **more)


class App:
    """A process whose lines of JSON are gathered in `lines`, each with the time of its arrival in `at`."""

    def __init__(self, process):
        self.process, self.lines = process, []
        self.reader = threading.Thread(target=self._read, daemon=True)
        self.reader.start()

    def _read(self):
        for line in self.process.stdout:
            if line.startswith("{"):
                self.lines.append({**json.loads(line), "at": time.time()})
            else:
                print("   ", line.rstrip()[:300])

    def say(self, line="go"):
        self.process.stdin.write(line + "\n")
        self.process.stdin.flush()

    def having(self, member):
        return [line for line in list(self.lines) if member in line]

    def wait_for(self, member, seconds=120):
        return until(lambda: self.having(member), "an app's " + member, seconds)[-1]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()


PIPES = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def js_app(folder, source, *words, flags=()):
    """`source` may use HarbingerClient, demoteExpired, args, say(object), sleep(ms) and `await go()`."""
    path = f"{folder}/app{time.time_ns()}.mjs"
    open(path, "w").write(
        f"""import {{ HarbingerClient, demoteExpired }} from {json.dumps(JS_CLIENT)};
import {{ createInterface }} from "node:readline";
const args = process.argv.slice(2), say = (line) => console.log(JSON.stringify(line));
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const input = createInterface({{ input: process.stdin }})[Symbol.asyncIterator](), go = () => input.next();
{source}"""
    )
    return App(subprocess.Popen(["node", *flags, path, *words], text=True, **PIPES))


def java_app(folder, source, *words):
    """`source` is the body of main. It may use args, say(name, value, ...) and go()."""
    os.mkdir(own := f"{folder}/app{time.time_ns()}")
    open(own + "/App.java", "w").write(
        """import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import org.harbinger.api.*;
import org.harbinger.client.*;
import org.harbinger.wire.*;
public class App {
    static final Scanner INPUT = new Scanner(System.in);
    static String go() { return INPUT.nextLine(); }
    static void say(Object... pairs) {
        Map<Object, Object> line = new LinkedHashMap<>();
        for (int i = 0; i < pairs.length; i += 2) line.put(pairs[i], pairs[i + 1]);
        System.out.println(Json.MAPPER.writeValueAsString(line));
    }
    public static void main(String[] args) throws Exception {
"""
        + source
        + "\n}}\n"
    )
    return App(java(own + "/App.java", *words, **PIPES))


class RawWatch:
    """One server's stream. `events` has its events, each with its name in `type`, and `table` what they add up to."""

    def __init__(self, port, target, body=None, headers={}):
        self.events, self.table, self.status, self.over = [], {}, None, False
        self.connection = http.client.HTTPConnection("127.0.0.1", port, timeout=120)
        self.connection.request("POST" if body else "GET", target, body and json.dumps(body), headers)
        self.socket = self.connection.sock
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self):
        try:
            reply = self.connection.getresponse()
            if reply.status != 200:
                self.events.append({"type": "refusal", "text": reply.read().decode(), "at": time.time()})
            self.status = reply.status
            for line in reply if reply.status == 200 else ():
                if line.startswith(b"event: "):
                    name = line[7:].strip().decode()
                elif line.startswith(b"data: ") and line.endswith(b"\n"):
                    event = {**json.loads(line[6:]), "type": name, "at": time.time()}
                    apply(self.table, event)
                    self.events.append(event)
        except (OSError, http.client.HTTPException):
            pass
        self.over = True

    def close(self):
        try:
            self.socket.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def apply(table, event):
    if event["type"] == "snapshot":
        table.clear()
    for row in event.get("candidates", []):
        table[row["id"]] = row
    for row in event.get("rejected", []):
        table[row["id"]] = {**row, "label": "rejected"}
    for id in event.get("left", []):
        table.pop(id, None)


def enter_own_network():
    """Runs the script again in a new network namespace, so that its cuts touch nothing else. That takes root."""
    if not os.environ.get("IN_OWN_NETWORK"):
        if subprocess.run(["unshare", "--net", "nft", "list", "ruleset"]).returncode:
            fail("this needs root, unshare and nft")
        os.environ["IN_OWN_NETWORK"] = "1"
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "sh",
                "-c",
                'ip link set lo up && exec "$@"',
                "-",
                sys.executable,
                "-B",
                "-u",
                *sys.argv,
            ],
        )


class CuttableRig(Rig):
    """Each server runs under a group id of its own, by which nft knows its packets. Call enter_own_network first."""

    def _spawn(self, name, *words):
        with open(f"{self.folder}/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [HARBINGER, *words],
                cwd=self.folder,
                stdout=log,
                stderr=log,
                group=40000 + name if isinstance(name, int) else None,
                env={**os.environ, "JAVA_OPTS": "-Xmx" + self.heap},
            )

    def cut_off(self, n):
        """Parts a server from the other servers. Apps still reach it."""
        assert os.environ.get("IN_OWN_NETWORK")
        own, peers = BASE + 10 + n, f"{BASE + 11}-{BASE + 19}"
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            text=True,
            input=f"""table inet cut{n} {{
            set dialled {{ type inet_service; flags dynamic; }}
            chain leaving {{ type filter hook output priority 0;
                meta skgid {40000 + n} tcp dport {peers} add @dialled {{ tcp sport }}; }}
            chain arriving {{ type filter hook input priority 0;
                tcp dport {own} drop; tcp sport {own} drop;
                tcp sport @dialled tcp dport {peers} drop; tcp dport @dialled tcp sport {peers} drop; }}
        }}""",
        )

    def mend(self, n):
        subprocess.run(["nft", "delete", "table", "inet", f"cut{n}"], check=True)


class Relay:
    """A TCP relay to a port. `on_reply(request, data)` sees each piece of a reply first, and may hold it or refuse it."""

    def __init__(self, port, target, on_reply):
        self.listener, self.target, self.on_reply = (
            socket.create_server(("127.0.0.1", port), backlog=1024),
            target,
            on_reply,
        )
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            near, _ = self.listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            last = [b""]
            threading.Thread(target=self._pump, args=(near, far, last, False), daemon=True).start()
            threading.Thread(target=self._pump, args=(far, near, last, True), daemon=True).start()

    def _pump(self, source, sink, last, is_reply):
        try:
            while data := source.recv(1 << 16):
                if not is_reply and re.match(rb"[A-Z]+ /", data):
                    last[0] = data
                if is_reply and self.on_reply(last[0], data) is False:
                    break
                sink.sendall(data)
        except OSError:
            pass
        for end in (source, sink):
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


class Lone(Rig):
    """One server. With no seeds it waits for `harbinger create`."""

    def __init__(self):
        super().__init__(1)

    def create(self):
        self.start(1)
        until(lambda: self.call("GET", "/healthz")[0], "the server")
        until(lambda: self.command("create")[0] == 0, "the creation")
        self.heal()
