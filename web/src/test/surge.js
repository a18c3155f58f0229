// A part of lab/overload: open-loop load through the JavaScript client, against the cluster of a running trial.
//   node surge.js DIR load PER_S SECONDS   anonymous searches; the figures leave out the first third
//   node surge.js DIR bystander SECONDS    an app with a key at 100 a second
//   node surge.js DIR operator SECONDS     the status and a write, each once a second
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { HarbingerClient } from "../main/client/index.js";

const [folder, role, ...numbers] = process.argv.slice(2);
const cluster = JSON.parse(readFileSync(`${folder}/cluster.json`, "utf8"));
/** @type {string[]} */
const urls = cluster.servers.map((/** @type {{url: string}} */ server) => server.url).sort(() => Math.random() - 0.5);

/** Costly for a server and cheap for Node.js, or no handful of processes could overload three servers. */
const COUNT = /** @type {const} */ ({ kind: "parking-bay", radius: 3000, gte: 1, mode: "count" });
const LISTING = { kind: "bike-dock", radius: 500, gte: 5, wait_ms: 0 };

/**
 * @param {HarbingerClient} client
 * @param {import("../main/client/types.js").Query} query
 */
async function search(client, query) {
  const [lat, lon] = [cluster.centre.lat, cluster.centre.lon].map((degrees) => degrees + (Math.random() - 0.5) / 50);
  return (await client.search({ ...query, lat, lon })).complete;
}

/**
 * @param {number} perSecond
 * @param {number} seconds
 * @param {number} skippedSeconds
 * @param {() => Promise<boolean>} request
 */
async function offer(perSecond, seconds, skippedSeconds, request) {
  const startMs = performance.now();
  const figures = { sent: 0, whole: 0, slowest_ms: 0, slow_refusals: 0 };
  const underWay = new Set();
  for (let sent = 0; sent < perSecond * seconds; sent++) {
    const dueMs = startMs + (sent * 1000) / perSecond;
    if (dueMs > performance.now() || sent % 50 === 0) await sleep(0);
    while (dueMs > performance.now()) await sleep(1);
    const counted = sent >= perSecond * skippedSeconds;
    const outcome = request()
      .catch(() => false)
      .then((whole) => {
        underWay.delete(outcome);
        if (!counted) return;
        const tookMs = Math.round(performance.now() - dueMs);
        figures.sent++;
        figures.whole += whole ? 1 : 0;
        figures.slow_refusals += !whole && tookMs > 50 ? 1 : 0;
        figures.slowest_ms = Math.max(figures.slowest_ms, tookMs);
      });
    underWay.add(outcome);
  }
  await Promise.all(underWay);
  return { ...figures, seconds: Math.round((performance.now() - startMs) / 100) / 10 - skippedSeconds };
}

/**
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 */
async function operate(method, path, body) {
  const url = urls[Math.floor(Math.random() * urls.length)] + path;
  const headers = { Authorization: `Bearer ${cluster.operator_token}` };
  const response = await fetch(url, { method, headers, body: body && JSON.stringify(body) });
  return { ok: response.ok, body: await response.json() };
}

if (role === "load") {
  const [perSecond, seconds] = numbers.map(Number);
  const client = new HarbingerClient(urls);
  console.log(JSON.stringify(await offer(perSecond, seconds, seconds / 3, () => search(client, COUNT))));
} else if (role === "bystander") {
  const key = await operate("PUT", "/v1/keys/bystander", { queries_per_s: 1000 });
  await sleep(1000);
  const client = new HarbingerClient(urls, { apiKey: key.body.secret });
  console.log(JSON.stringify({ app: await offer(100, Number(numbers[0]), 0, () => search(client, LISTING)) }));
} else {
  const seconds = Number(numbers[0]);
  const write = () => operate("PUT", "/v1/keys/written", { queries_per_s: Math.ceil(Math.random() * 1000) });
  const [status, writes] = await Promise.all([
    offer(1, seconds, 0, async () => (await operate("GET", "/v1/status")).ok),
    offer(1, seconds, 0, async () => (await write()).ok),
  ]);
  console.log(JSON.stringify({ status, writes }));
}
