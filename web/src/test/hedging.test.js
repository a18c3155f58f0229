/** @import { TestContext } from "node:test" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as nextTurn } from "node:timers/promises";
import { HarbingerClient } from "../main/client/index.js";
import { QUERY, answer } from "./answers.js";

const NO_WAIT = { ...QUERY, wait_ms: 0 };

/**
 * A client of the made-up servers `a` and `b`, on a virtual clock.
 * @param {TestContext} context
 */
function cluster(context) {
  /** @type {Set<{atMs: number, run: () => void}>} */
  const timers = new Set();
  let nowMs = Math.ceil(performance.now());
  const wallLeadMs = Date.now() - nowMs;
  const after = (/** @type {() => void} */ run, delayMs = 0) => {
    const timer = { atMs: nowMs + Math.max(1, delayMs), run };
    timers.add(timer);
    return timer;
  };
  /** @type {Record<string, number>} */
  const replyMs = { a: 1, b: 1 };
  /** @type {Record<string, number>} */
  const asked = { a: 0, b: 0 };
  /** @type {Record<string, number>} */
  const statuses = { a: 200, b: 200 };
  /** @type {Record<string, Record<string, string>>} */
  const headers = { a: {}, b: {} };
  let looksAtClock = 0;
  context.mock.method(performance, "now", () => {
    assert.ok(++looksAtClock < 20_000, "the client spins, and lets no timer run");
    return nowMs;
  });
  context.mock.method(Date, "now", () => nowMs + wallLeadMs);
  context.mock.method(globalThis, "setTimeout", after);
  context.mock.method(globalThis, "clearTimeout", (/** @type {any} */ timer) => timers.delete(timer));
  context.mock.method(AbortSignal, "timeout", (/** @type {number} */ delayMs) => {
    const timeout = new AbortController();
    after(() => timeout.abort(), delayMs);
    return timeout.signal;
  });
  context.mock.method(globalThis, "fetch", (/** @type {string} */ url, /** @type {RequestInit} */ { signal }) => {
    const { hostname, pathname } = new URL(url);
    asked[hostname] += pathname === "/healthz" ? 0 : 1;
    return new Promise((resolve, reject) => {
      after(
        () => resolve(Response.json(answer([]), { status: statuses[hostname], headers: headers[hostname] })),
        replyMs[hostname],
      );
      signal?.addEventListener("abort", reject);
    });
  });
  const client = new HarbingerClient(["http://a", "http://b"]);

  /** @param {Promise<unknown>} work */
  async function timed(work) {
    const fromMs = nowMs;
    let done = false;
    const ended = work.finally(() => (done = true));
    for (await nextTurn(); !done; await nextTurn()) {
      looksAtClock = 0;
      nowMs = Math.min(...[...timers].map(({ atMs }) => atMs));
      for (const timer of [...timers]) if (timer.atMs <= nowMs && timers.delete(timer)) timer.run();
    }
    await ended;
    return nowMs - fromMs;
  }

  async function warmUp() {
    for (let i = 0; i < 30; i++) await timed(client.search(NO_WAIT));
  }
  return { client, replyMs, statuses, headers, asked, timed, warmUp };
}

test("asks a second server as soon as the first is slower than usual", async (context) => {
  const { client, replyMs, timed, warmUp } = cluster(context);
  await warmUp();
  replyMs.a = 60_000;
  assert.ok((await timed(client.search(NO_WAIT))) <= 15);
});

test("leaves a server that says it is slow", async (context) => {
  const { headers, asked, warmUp } = cluster(context);
  headers.a = { "Harbinger-Slow": "true" };
  await warmUp();
  assert.deepEqual(asked, { a: 1, b: 29 });
});

for (const [farMs, home] of /** @type {const} */ ([
  [30, "a"],
  [3, "b"],
])) {
  test(`after a failover to a server ${farMs} ms away, it ends up at ${home}`, async (context) => {
    const { client, replyMs, statuses, asked, timed, warmUp } = cluster(context);
    replyMs.b = farMs;
    statuses.a = 503;
    await warmUp();
    statuses.a = 200;
    for (let spentMs = 0; spentMs < 3000;) spentMs += await timed(client.search(NO_WAIT));
    asked.a = asked.b = 0;
    await warmUp();
    assert.equal(asked[home], 30);
  });
}

test("takes a slow network for normal", async (context) => {
  const { replyMs, asked, warmUp } = cluster(context);
  replyMs.a = replyMs.b = 700;
  await warmUp();
  assert.deepEqual(asked, { a: 30, b: 1 });
});

test("a search that may wait leaves a server that keeps losing", async (context) => {
  const { client, replyMs, timed, warmUp } = cluster(context);
  await warmUp();
  replyMs.a = 60_000;
  const searches = [{ ...QUERY, wait_ms: 2000 }, NO_WAIT, NO_WAIT, NO_WAIT].map((query) => client.search(query));
  assert.ok((await timed(Promise.all(searches))) <= 15);
});

test("by itself it leaves one that ignores a health check", async (context) => {
  const { client, replyMs, timed, warmUp } = cluster(context);
  await warmUp();
  replyMs.a = 60_000;
  assert.ok((await timed(client.search({ ...QUERY, wait_ms: 2000 }))) <= 300);
});

test("sends a burst a few at a time, and answers all of it", async (context) => {
  const { client, asked, timed } = cluster(context);
  const burst = Promise.all(Array.from({ length: 2000 }, () => client.search(NO_WAIT)));
  await nextTurn();
  assert.equal(asked.a, 64);
  await timed(burst);
  assert.deepEqual(asked, { a: 2000, b: 0 });
});

test("a search overtakes the burst that came before it", async (context) => {
  const { client, timed } = cluster(context);
  const burst = Promise.all(Array.from({ length: 1000 }, () => client.search(NO_WAIT)));
  assert.ok((await timed(client.search(NO_WAIT))) <= 3);
  await timed(burst);
});

test("searches that wait for the budget let time pass when their first server stalls", async (context) => {
  const { client, replyMs, statuses, timed } = cluster(context);
  statuses.a = 503;
  const searches = Promise.allSettled(Array.from({ length: 100 }, () => client.search({ ...QUERY, wait_ms: 1000 })));
  await timed(new Promise((resolve) => setTimeout(resolve, 100)));
  replyMs.a = 60_000;

  const failures = await timed(searches).then(() => searches);

  assert.deepEqual(
    new Set(failures.map((each) => (each.status === "rejected" ? each.reason.status : 200))),
    new Set([200, 503]),
  );
});
