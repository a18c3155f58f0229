#!/usr/bin/env python3
"""One cut-off server makes both clients give up for good, though two healthy servers in their list would serve them.

Promise: P103 (docs/apps/watches.md): watches carry on through failures, and "give up only after a refusal that every
server would repeat". P75 (docs/reference/client-failover.md): the clients fail over.

Steps: three servers. Cut s3 off from the other two; apps still reach it. Wait until its /readyz fails, so it knows.
The operator then gives an app's key and a push key new secrets. Apps that list all three servers search, watch and
push with the new secrets.

Expected: s1 and s2 serve them all.
Got: s3 answers 401 "that key is unknown, or has been revoked". (An unknown kind gets no such refusal.) The clients take
that as final. A JavaScript client that lists s3 first fails every search for as long as the cut lasts, since a 4xx
never changes the server that it prefers, and its watch throws. The Java client fails a third of its searches and
pushes, and a third of its watches get an End, so an alert is off for good.

Cause: Gatekeeper.refusedByMetadata gives a final refusal from a copy of the metadata that the
server knows it cannot confirm. Call.refused, Watch.Attempt.refused, and in JavaScript Servers.#race and Watch.events,
ask no other server.

It showed in every run. --control kills s3 in place of cutting it off. It needs root, unshare and nft.
"""

import time

from common import CONTROL, CuttableRig, enter_own_network, insist, java_app, js_app
from rig import BASE, until

JS = """
const [key, ...urls] = args, failures = [];
const query = { kind: "bike-dock", bbox: [-1, 51, 1, 52], gte: 5, wait_ms: 0 };
const note = (what) => (error) => error.status < 500 && failures.push(`${what}: ${error.status} ${error.message}`);
const client = new HarbingerClient(urls, { apiKey: key }), keyless = new HarbingerClient(urls);
for (let i = 0; i < 12; i++) {
  await client.search(query).catch(note("search"));
  await keyless.search({ ...query, kind: "tide" }).catch(note("search of the new kind"));
}
try {
  for await (const event of client.watch(query)) if (event.complete) break;
} catch (error) { note("watch")(error); }
say({ failures });
"""
JAVA = """
List<String> urls = List.of(args).subList(2, 5), failures = new CopyOnWriteArrayList<>();
Query query = Query.of("bike-dock", new Area.Box(-1, 51, 1, 52), Range.atLeast(5), Mode.RELIABLE).withWaitMillis(0);
java.util.function.BiConsumer<String, CompletableFuture<?>> note = (what, call) -> {
    try {
        call.join();
    } catch (CompletionException e) {
        if (e.getCause() instanceof Refusal r && r.code() != Refusal.Code.UNAVAILABLE) failures.add(what + ": " + r.code() + " " + r.getMessage());
    }
};
try (HarbingerClient client = HarbingerClient.to(urls).apiKey(args[0]).patience(Duration.ofSeconds(2)).build();
        HarbingerClient source = HarbingerClient.to(urls).apiKey(args[1]).patience(Duration.ofSeconds(2)).build()) {
    for (int i = 0; i < 12; i++) note.accept("search", client.search(query));
    for (int i = 0; i < 12; i++) {
        note.accept("push", source.pusher().pushLines(("{\\"id\\":\\"d1\\",\\"value\\":7,\\"taken_at\\":\\"" + Instant.now() + "\\"}").getBytes()));
    }
    for (int i = 0; i < 12; i++) {
        CompletableFuture<Void> seeing = new CompletableFuture<>();
        client.watch(query, event -> {
            if (event instanceof WatchEvent.End end) seeing.completeExceptionally(end.reason());
            if (event instanceof WatchEvent.Status status && status.complete()) seeing.complete(null);
        });
        note.accept("watch", seeing);
    }
    say("failures", failures);
}
"""

enter_own_network()
with CuttableRig(3) as rig:
    insist(rig, "PUT", "/v1/gateways/depot", {})
    insist(
        rig,
        "PUT",
        "/v1/sensors/d1",
        {"kind": "bike-dock", "gateway": "depot", "lat": 51.5, "lon": 0, "reads_per_hour": 0},
    )
    insist(rig, "PUT", "/v1/keys/app", {"queries_per_s": 1000})
    insist(rig, "PUT", "/v1/keys/depot", {"push": "depot"})
    rig.kill(3) if CONTROL else rig.cut_off(3)
    until(lambda: rig.call("GET", "/readyz", server=3)[0] != 200, "s3's /readyz to fail")
    key = insist(rig, "PUT", "/v1/keys/app", {"queries_per_s": 1000, "new_secret": True})["secret"]
    push_key = insist(rig, "PUT", "/v1/keys/depot", {"push": "depot", "new_secret": True})["secret"]
    rig.call("PUT", "/v1/kinds/tide", {"unit": "m", "family": "continuous", "min": 0, "max": 20})
    for n in (1, 2):
        insist(rig, "GET", "/v1/search?kind=bike-dock&gte=5", server=n, headers={"X-Api-Key": key})
    time.sleep(3)
    urls = [f"http://127.0.0.1:{BASE + n}" for n in (3, 1, 2)]
    broken = False
    with js_app(rig.folder, JS, key, *urls) as js, java_app(rig.folder, JAVA, key, push_key, *urls) as java:
        for name, app in (("JavaScript (12 searches of each sort, 1 watch)", js), ("Java (12 of each)", java)):
            failures = app.wait_for("failures")["failures"]
            print(name + ":", len(failures), "final refusals")
            for text in sorted(set(failures)):
                print(f"  {failures.count(text)} x {text}")
            broken |= bool(failures)
    print("BROKEN" if broken else "Held")
    raise SystemExit(int(broken))
