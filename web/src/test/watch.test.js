/** @import { TestContext } from "node:test" */
/** @import { IncomingMessage, ServerResponse } from "node:http" */
/** @import { Candidate, WatchEvent } from "../main/client/types.js" */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { HarbingerClient } from "../main/client/index.js";
import { QUERY, answer, dock } from "./answers.js";

/** @typedef {(response: ServerResponse, request: IncomingMessage) => void} Behaviour */

/** @type {(id: string, seq: number) => Candidate} */
const match = (id, seq) => dock(seq, 9, { id, label: "predicted-match" });
const counts = (/** @type {number} */ matches) => ({
  ...answer([]).counts,
  in_scope: matches,
  predicted_match: matches,
});
/** @type {(name: string, data: object) => string} */
const event = (name, data) => `event: ${name}\ndata: ${JSON.stringify(data)}\n\n`;
/** @type {(rows: Candidate[], changes?: object) => string} */
const snapshot = (rows, changes) => event("snapshot", answer(rows, { counts: counts(rows.length), ...changes }));
const change = (/** @type {Candidate} */ row) => event("change", { candidates: [row], rejected: [], left: [] });
const complete = (/** @type {number} */ rows) => event("status", { complete: true, missing: [], counts: counts(rows) });

/**
 * A client of one server, which meets each request with the next behaviour.
 * @param {TestContext} context
 * @param {Behaviour[]} behaviours
 */
async function clientOf(context, behaviours) {
  const server = createServer((request, response) => behaviours.shift()?.(response, request));
  context.after(() => server.close().closeAllConnections());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return new HarbingerClient([
    `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`,
  ]);
}

/**
 * The next few events, in words.
 * @param {AsyncGenerator<WatchEvent, void>} events
 * @param {number} count
 */
async function hear(events, count) {
  const heard = [];
  while (heard.length < count) {
    const next = (await events.next()).value ?? assert.fail("the watch has ended");
    if (next.type === "status") {
      heard.push(next.complete ? "complete" : "blind");
    } else {
      const left = next.type === "change" ? next.left.map((id) => `-${id}`) : [];
      heard.push([next.type, ...next.candidates.map((row) => `${row.id}#${row.reading?.seq}`), ...left].join(" "));
    }
  }
  return heard;
}

test("a watch passes on a peak, and its server's word that it skipped readings", async (context) => {
  const skipped = event("status", { complete: false, skipped: true, missing: [[0, 0, 1, 1]], counts: counts(1) });
  const client = await clientOf(context, [
    (response) =>
      response.write(
        snapshot([match("a", 1)]) + change(match("a", 2)) + skipped + change(match("a", 40)) + complete(1),
      ),
  ]);
  const events = client.watch(QUERY);

  assert.deepEqual(await hear(events, 3), ["snapshot a#1", "complete", "change a#2"]);
  assert.equal(Reflect.get((await events.next()).value ?? {}, "skipped"), true);
  assert.deepEqual(await hear(events, 2), ["change a#40", "complete"]);
  await events.return();
});

/** @type {Record<string, Behaviour>} */
const FAULTS = {
  "hangs up": (response) => response.end(),
  "falls silent": () => {},
  stops: (response) => response.end(event("end", { status: 503, detail: "stopping" })),
  "sends half an event": (response) => response.write('event: change\ndata: {"candi\n\n'),
  "counts a change that never came": (response) => response.write(complete(7)),
};

for (const [fault, behave] of Object.entries(FAULTS)) {
  test(`a watch whose server ${fault} says so, and then reports only the differences`, async (context) => {
    const client = await clientOf(context, [
      (response, request) => {
        response.write(snapshot([match("a", 1), match("b", 1), match("ç", 1)]) + change(match("a", 2)));
        behave(response, request);
      },
      (response) => response.write(snapshot([match("a", 2), match("b", 3), match("d", 1)])),
    ]);
    const events = client.watch(QUERY);
    assert.deepEqual(await hear(events, 3), ["snapshot a#1 b#1 ç#1", "complete", "change a#2"]);
    assert.deepEqual(await hear(events, 3), ["blind", "change b#3 d#1 -ç", "complete"]);
    await events.return();
  });
}

test("nothing leaves a watch through an incomplete snapshot", async (context) => {
  const client = await clientOf(context, [
    (response) => response.end(snapshot([match("a", 1), match("b", 1)])),
    (response) => response.write(snapshot([], { complete: false, missing: [[-1, -1, 1, 1]] }) + complete(0)),
    (response) => response.write(snapshot([match("a", 1)])),
  ]);
  const events = client.watch(QUERY);
  assert.deepEqual((await hear(events, 7)).slice(2), ["blind", "blind", "blind", "change -b", "complete"]);
  await events.return();
});

test("a sensor may have moved to what a snapshot lacks", async (context) => {
  const client = await clientOf(context, [
    (response) => response.end(snapshot([{ ...match("a", 1), lat: 50, lon: 50 }])),
    (response) => response.write(snapshot([], { complete: false, missing: [[-1, -1, 1, 1]] })),
  ]);
  const events = client.watch(QUERY);

  assert.deepEqual((await hear(events, 4)).slice(2), ["blind", "blind"]);
  await events.return();
});

test("a change never shows an older reading than a search has", async (context) => {
  const client = await clientOf(context, [
    (response) => response.write(snapshot([match("a", 1)]) + [2, 3, 4].map((seq) => change(match("a", seq))).join("")),
    (response) => response.end(JSON.stringify(answer([match("a", 3)]))),
  ]);
  const events = client.watch(QUERY);
  await hear(events, 2);
  await client.search(QUERY);
  assert.deepEqual(await hear(events, 2), ["change a#3", "change a#4"]);
  await events.return();
});

test("a watch throws when its key is revoked", async (context) => {
  const client = await clientOf(context, [
    (response) => response.end(snapshot([]) + event("end", { status: 401, detail: "revoked" })),
  ]);
  await assert.rejects(hear(client.watch(QUERY), 3), { status: 401, message: "revoked" });
});

test("a watch of a route is posted, and its signal hangs up", async (context) => {
  /** @type {Promise<unknown> | undefined} */
  let closed;
  const client = await clientOf(context, [
    (response, request) => {
      assert.equal(`${request.method} ${request.url}`, "POST /v1/watch?kind=bike-dock&gte=5&wait_ms=0");
      closed = once(response, "close");
      response.write(snapshot([]));
    },
  ]);
  const stop = new AbortController();
  for await (const { type } of client.watch({ ...QUERY, intersects: {}, buffer_m: 50 }, { signal: stop.signal })) {
    if (type === "status") stop.abort();
  }
  await (closed ?? assert.fail("it never asked"));
});

test("a server that sees again repeats no alert", async (context) => {
  const blind = snapshot([], { complete: false, missing: [[-1, -1, 1, 1]] });
  const client = await clientOf(context, [
    (response) => response.end(snapshot([match("a", 1), match("b", 1)])),
    (response) => response.write(blind + change(match("a", 1)) + change(match("b", 2))),
  ]);
  const events = client.watch(QUERY);
  assert.deepEqual((await hear(events, 5)).slice(2), ["blind", "blind", "change b#2"]);
  await events.return();
});

for (const field of ["distance_m", "along_m"]) {
  test(`a move between two servers shows in ${field} alone`, async (context) => {
    const at = (/** @type {number} */ meters) =>
      snapshot([Object.assign(match("a", 1), { lat: undefined, lon: undefined, [field]: meters })]);
    const client = await clientOf(context, [
      (response) => response.end(at(100)),
      (response) => response.write(at(900)),
    ]);
    const events = client.watch(QUERY);
    assert.deepEqual((await hear(events, 4)).slice(2), ["blind", "change a#1"]);
    await events.return();
  });
}
