/** @import { TestContext } from "node:test" */
/** @import { IncomingMessage, ServerResponse } from "node:http" */
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { HarbingerClient, demoteExpired, nowMs } from "../main/client/index.js";
import { Results } from "../main/map/results.js";
import { QUERY, answer, dock } from "./answers.js";

/** @typedef {(response: ServerResponse, request: IncomingMessage) => void} Behaviour */

/** @type {(body: object, status?: number) => Behaviour} */
const replies =
  (body, status = 200) =>
  (response) =>
    response.writeHead(status).end(JSON.stringify(body));
const good = replies(answer([dock(1, 9)]));
const incomplete = replies(answer([], { complete: false }));
const silent = () => {};

/**
 * Starts a server for each behaviour. `asked` lists the servers in the order in which requests reach them.
 * @param {TestContext} context
 * @param {Behaviour[]} behaviours
 * @param {import("../main/client/types.js").Options} [options]
 */
async function cluster(context, behaviours, options = { patienceMs: 30_000, timeoutMs: 60_000 }) {
  /** @type {number[]} */
  const asked = [];
  const urls = behaviours.map(async (behave, index) => {
    const server = createServer((request, response) => {
      asked.push(index);
      behave(response, request);
    });
    context.after(() => server.close().closeAllConnections());
    await once(server.listen(0, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
  });
  return { client: new HarbingerClient(await Promise.all(urls), options), asked };
}

test("refuses an option that would be lost on the way, and sends nothing", async (context) => {
  const { client, asked } = await cluster(context, [good]);
  /** @type {[string, any][]} */
  const lost = [
    ["gte", { sensors: [{ id: "d", gte: NaN, lte: 9 }] }],
    ["at", { sensors: [{ id: "d", at: new Date(NaN) }] }],
    ["where", { where: new Map([["zone", "a"]]) }],
    ["where", { where: new URLSearchParams("zone=a") }],
    ["zone", { where: { zone: () => "a" } }],
    ["buffer_m", { intersects: { type: "Point", coordinates: [0, 0] }, buffer_m: NaN }],
  ];
  for (const [parameter, options] of lost) {
    const query = { ...QUERY, ...options };
    await assert.rejects(client.search(query), { status: 400, parameter });
    await assert.rejects(async () => client.watch(query).next(), { status: 400, parameter });
    await assert.rejects(client.tile([0, 0, 0], query), { status: 400, parameter });
  }
  const shaped = { ...QUERY, intersects: { type: "Point", coordinates: [0, 0] } };
  await assert.rejects(client.tile([0, 0, 0], shaped), { status: 400, parameter: "intersects" });
  assert.deepEqual(asked, []);
});

test("sends an infinite end of a sensor's range as the farthest number", async (context) => {
  let posted;
  const { client } = await cluster(context, [
    async (response, request) => {
      posted = await json(request);
      good(response, request);
    },
  ]);
  await client.search({ ...QUERY, sensors: [{ id: "d", lte: Infinity }] });
  assert.deepEqual(posted, { sensors: [{ id: "d", lte: Number.MAX_VALUE }] });
});

test("refuses an earlier generation of a cluster once it has seen a later one, and no other cluster", async (context) => {
  const stated = ["a1.7", "a1.1", "b2.1"];
  const { client, asked } = await cluster(context, [
    (response, request) => good(response.setHeader("Harbinger-Generation", stated.shift() ?? ""), request),
  ]);
  await client.search(QUERY);
  await client.search(QUERY);
  assert.equal(asked.length, 3);
});

/** @type {Record<string, Behaviour>} */
const FAULTS = {
  "drops the connection": (response) => response.destroy(),
  "sends half a reply": (response) => response.end('{"candidates": ['),
  "sends something else": replies({}),
  "has lost a row": replies({ ...answer([dock(1, 9)]), candidates: [] }),
  "has lost a page's row": replies(answer([dock(1, 9)], { page_rows: 2, next: "/v1/search?cursor=c" })),
  "has lost a page's link": replies(answer([dock(1, 9)], { page_rows: 1, next: undefined })),
  "sends over 64 MB": replies({ ...answer([]), padding: "x".repeat(65 << 20) }),
  "answers 503": replies({ detail: "no leader" }, 503),
  "answers 429": replies({ detail: "overloaded" }, 429),
  "gives an incomplete answer": incomplete,
};

for (const [fault, behave] of Object.entries(FAULTS)) {
  test(`moves on from a server that ${fault}, and stays away`, async (context) => {
    const { client, asked } = await cluster(context, [behave, good]);
    assert.equal((await client.search(QUERY)).candidates[0].label, "verified-match");
    await client.search(QUERY);
    assert.deepEqual(asked, [0, 1, 1]);
  });
}

test("asks another server as well when one is silent", async (context) => {
  const { client } = await cluster(context, [silent, good], { patienceMs: 20, timeoutMs: 60_000 });
  assert.equal((await client.search(QUERY)).candidates.length, 1);
});

test("leaves a silent server for the one in use, though the budget is spent", async (context) => {
  const { client } = await cluster(context, [silent, good], { patienceMs: 20, timeoutMs: 20_000 });
  await Promise.all(Array.from({ length: 300 }, () => client.search({ ...QUERY, wait_ms: 0 })));
});

test("leaves it too if it answered another search before it fell silent", async (context) => {
  let heard = 0;
  /** @type {Behaviour} */
  const pausing = (response, request) => (heard++ === 0 ? good(response, request) : silent());
  const { client } = await cluster(context, [pausing, good], { patienceMs: 20, timeoutMs: 20_000 });
  await Promise.all(Array.from({ length: 300 }, () => client.search({ ...QUERY, wait_ms: 500 })));
});

test("gives up at its time limit, or when aborted", async (context) => {
  const { client } = await cluster(context, [silent], { timeoutMs: 50 });
  await assert.rejects(client.search(QUERY), { name: "HarbingerError", status: 503 });
  await assert.rejects(client.search(QUERY, { signal: AbortSignal.abort() }), { name: "AbortError" });
});

test("settles for an incomplete answer after one other opinion", async (context) => {
  const { client, asked } = await cluster(context, [incomplete, incomplete, good]);
  assert.equal((await client.search(QUERY)).complete, false);
  assert.deepEqual(asked, [0, 1]);
});

test("turns to other servers after two have given incomplete answers", async (context) => {
  const { client, asked } = await cluster(context, [incomplete, incomplete, incomplete, good, good]);
  for (const complete of [false, false, true, true]) assert.equal((await client.search(QUERY)).complete, complete);
  assert.deepEqual(asked, [0, 1, 0, 2, 0, 3, 3]);
});

test("turns to other servers after silent ones have used up a search's time", async (context) => {
  let frozenMs = performance.now();
  context.mock.method(performance, "now", () => frozenMs);
  context.mock.method(globalThis, "fetch", async (/** @type {string} */ url) => {
    if (url.startsWith("http://b")) frozenMs += 5000;
    return url.startsWith("http://c") ? Response.json(answer([])) : new Promise(() => {});
  });
  const client = new HarbingerClient(["http://a", "http://b", "http://c"], { patienceMs: 10 });
  await assert.rejects(client.search(QUERY), { status: 503 });
  assert.equal((await client.search(QUERY)).complete, true);
});

test("a repeat of a search that may wait never becomes one that may not", async (context) => {
  /** @type {Behaviour} */
  const late = (response, request) => void setTimeout(() => incomplete(response, request), 20);
  let repeat = "";
  /** @type {Behaviour} */
  const noting = (response, request) => {
    repeat = request.url ?? "";
    good(response, request);
  };
  const { client } = await cluster(context, [late, noting]);
  await client.search({ ...QUERY, wait_ms: 5 });
  assert.match(repeat, /wait_ms=1$/);
});

test("adds little to servers that are all failing", async (context) => {
  const failing = replies({ detail: "no leader" }, 503);
  const { client, asked } = await cluster(context, [failing, failing, failing], { timeoutMs: 500 });
  await Promise.allSettled(Array.from({ length: 200 }, () => client.search({ ...QUERY, wait_ms: 0 })));
  assert.ok(asked.length < 300, `${asked.length} requests for 200 searches`);
});

test("holds searches back while servers refuse them, and lets go afterwards", async (context) => {
  let behave = replies({ detail: "overloaded" }, 429);
  let frozenMs = performance.now();
  context.mock.method(performance, "now", () => frozenMs);
  const { client, asked } = await cluster(context, [(response, request) => behave(response, request)]);
  for (let i = 0; i < 300; i++) await assert.rejects(client.search(QUERY), { status: 429, message: "overloaded" });
  assert.ok(asked.length < 100, `${asked.length} requests for 300 searches`);
  behave = good;
  frozenMs += 1000;
  for (let i = 0; i < 20; i++) await client.search(QUERY);
});

test("spells fields, filters and estimates as the API does", async (context) => {
  /** @type {(string | undefined)[]} */
  const urls = [];
  const { client } = await cluster(context, [
    (response, request) => {
      urls.push(request.url);
      good(response, request);
    },
  ]);
  await client.search({ kind: "k", fields: ["id", "name"], rejected: "count", where: { "step free": "a&b" } });
  await client.estimate("a/b", { gte: 5 });
  await client.sensor("a/b");
  assert.deepEqual(urls, [
    "/v1/search?kind=k&fields=id%2Cname&rejected=count&where.step+free=a%26b",
    "/v1/sensors/a%2Fb/estimate?gte=5",
    "/v1/sensors/a%2Fb",
  ]);
});

test("reports a wrong request at once, by name", async (context) => {
  const { client, asked } = await cluster(context, [replies({ detail: "too far", parameter: "lat" }, 400), good]);
  await assert.rejects(client.search(QUERY), { status: 400, message: "too far", parameter: "lat" });
  assert.deepEqual(asked, [0]);
});

test("counts time that a device slept against a verification", async (context) => {
  /** @type {Behaviour} */
  const answersAfterASleep = (response, request) => {
    const wokenMs = Date.now() + 6000;
    context.mock.method(Date, "now", () => wokenMs);
    replies(answer([dock(1, 9, { verified_for_ms: 5000 })]))(response, request);
  };
  const { client } = await cluster(context, [answersAfterASleep]);
  assert.equal((await client.search(QUERY)).candidates[0].label, "unchecked");
});

for (const stepMs of [-100, 60_000]) {
  test(`goes on to the next server though the wall clock steps by ${stepMs} ms`, async (context) => {
    const wallMs = Date.now;
    /** @type {Behaviour} */
    const failsAfterAStep = (response, request) => {
      context.mock.method(Date, "now", () => wallMs() + stepMs);
      replies({ detail: "no leader" }, 503)(response, request);
    };
    const { client } = await cluster(context, [failsAfterAStep, good], { patienceMs: 30_000, timeoutMs: 7000 });
    assert.equal((await client.search(QUERY)).candidates.length, 1);
  });
}

test("follows pages with its key", async (context) => {
  /** @type {Behaviour} */
  const pages = (response, request) => {
    const last = request.url?.includes("cursor=a%2Bb");
    const id = `${request.headers["x-api-key"]} ${last ? 2 : 1}`;
    replies(answer([dock(1, 9, { id })], { next: last ? null : "/v1/search?cursor=a%2Bb" }))(response, request);
  };
  const { client } = await cluster(context, [pages], { apiKey: "key" });
  const ids = [];
  for await (const page of client.pages(QUERY)) ids.push(page.candidates[0].id);
  assert.deepEqual(ids, ["key 1", "key 2"]);
});

test("matches that are only counted run out too, and a listed one keeps its own time", async (context) => {
  const counts = { in_scope: 7, verified_match: 7, predicted_match: 0, unchecked: 0, rejected: 0 };
  const page = answer([dock(1, 9)], { counts, counted_for_ms: 600_000, next: "/v1/search?cursor=c" });
  const { client } = await cluster(context, [replies(page)]);
  const sentMs = nowMs();
  const kept = await client.search(QUERY);
  assert.equal(demoteExpired(QUERY, kept, sentMs + 599_000), false);
  assert.deepEqual(kept.counts, counts);
  assert.equal(demoteExpired(QUERY, kept, nowMs() + 600_000), true);
  assert.deepEqual(kept.counts, { ...counts, verified_match: 1, unchecked: 6 });
});

for (const counted_for_ms of [1100, undefined]) {
  test(`counted matches that ran out on the way, within the wait, are unchecked (${counted_for_ms})`, async (context) => {
    const counts = { in_scope: 7, verified_match: 7, predicted_match: 0, unchecked: 0, rejected: 0 };
    /** @type {Behaviour} */
    const delayed = (response, request) => {
      const laterMs = Date.now() + 3900;
      context.mock.method(Date, "now", () => laterMs);
      replies(answer([], { counts, counted_for_ms }))(response, request);
    };
    const { client } = await cluster(context, [delayed]);
    const late = await client.search({ ...QUERY, mode: "count", wait_ms: 60_000 });
    assert.deepEqual(late.counts, { ...counts, verified_match: 0, unchecked: 7 });
  });
}

test("the map looks again when counted matches run out, and not again after that", () => {
  const counts = { in_scope: 7, verified_match: 7, predicted_match: 0, unchecked: 0, rejected: 0 };
  const kept = answer([], { counts, counted_until_ms: nowMs() + 600_000 });
  const results = new Results(/** @type {any} */ ({}), QUERY, kept, 0);
  assert.ok(results.expire() <= 600_000);
  kept.counted_until_ms = 0;
  assert.equal(results.expire(), Infinity);
  assert.equal(kept.counts.verified_match, 0);
});

test("an option that is no number is refused by name", () => {
  for (const name of ["timeoutMs", "patienceMs"]) {
    assert.throws(() => new HarbingerClient(["http://a"], { [name]: "3s" }), new RegExp(`TypeError: ${name} must`));
  }
});

test("numbers may come as text, as they do from a form", async (context) => {
  /** @type {any} */
  const [options, query] = [
    { patienceMs: "30000", timeoutMs: "60000" },
    { ...QUERY, wait_ms: "100" },
  ];
  const { client } = await cluster(context, [good], options);
  assert.equal((await client.search(query)).complete, true);
});

test("a wait that is none gets the server's refusal", async (context) => {
  const { client } = await cluster(context, [replies({ detail: "bad", parameter: "wait_ms" }, 400)]);
  for (const wait_ms of [NaN, -100_000]) {
    await assert.rejects(client.search({ ...QUERY, wait_ms }), { status: 400, parameter: "wait_ms" });
  }
});

test("an id that a URL would drop is refused, and no other path is asked for", async (context) => {
  const { client, asked } = await cluster(context, [replies({ id: "another" })]);
  for (const id of [".", ".."]) await assert.rejects(client.estimate(id), { status: 400, parameter: "id" });
  assert.deepEqual(asked, []);
});

test("a query counts as it was at the call, on every try and page", async (context) => {
  /** @type {string[]} */
  const seen = [];
  const { client } = await cluster(context, [
    replies({}, 503),
    async (response, request) => {
      const { searchParams } = new URL(request.url ?? "", "http://server");
      const next = searchParams.has("cursor") ? null : "/v1/search?cursor=c";
      const { coordinates } = /** @type {any} */ (await json(request)).intersects;
      seen.push(`${searchParams.get("gte")} ${searchParams.get("where.size")} ${coordinates}`);
      replies(answer([], { next }))(response, request);
    },
  ]);
  const intersects = {
    type: /** @type {const} */ ("LineString"),
    coordinates: [
      [0, 0],
      [1, 1],
    ],
  };
  const query = { ...QUERY, where: { size: "large" }, intersects };
  const pages = client.pages(query);
  const search = client.search(query);

  [query.gte, query.where.size, intersects.coordinates[1][0]] = [6, "small", 2];

  await search;
  for await (const page of pages) assert.ok(page.complete);
  assert.deepEqual(seen, Array(3).fill("5 large 0,0,1,1"));
});

for (const [early, late] of [
  ["sensor", "search"],
  ["search", "sensor"],
  ["sensor", "sensor"],
]) {
  test(`a call of ${early} that one of ${late} has overtaken shows no older reading`, async (context) => {
    const arrivals = new EventEmitter();
    const { client } = await cluster(context, [(response) => arrivals.emit("request", response)]);
    /** @type {(call: string, seq: number) => Promise<() => Promise<number | undefined>>} */
    const begin = async (call, seq) => {
      const row = call === "sensor" ? client.sensor("d") : client.search(QUERY).then(({ candidates }) => candidates[0]);
      const [response] = await once(arrivals, "request");
      const { id, lat, lon, reading } = dock(seq, 9);
      const body = call === "sensor" ? { id, kind: QUERY.kind, lat, lon, reading } : answer([dock(seq, 9)]);
      return async () => {
        response.end(JSON.stringify(body));
        return (await row).reading?.seq;
      };
    };
    const [endEarly, endLate] = [await begin(early, 1), await begin(late, 2)];

    assert.deepEqual([await endLate(), await endEarly()], [2, 2]);
  });
}

test("a time that is no length of time is refused at once", () => {
  for (const timeoutMs of /** @type {any[]} */ ([null, "", " ", -1])) {
    assert.throws(() => new HarbingerClient(["http://a"], { timeoutMs }), /timeoutMs must be/);
  }
});
