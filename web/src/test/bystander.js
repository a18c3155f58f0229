// A part of lab/failover: steady searches that may not wait, against the cluster of a running trial.
//   node bystander.js DIR client|URL SECONDS ORIGIN_UNIX_MS SECOND:EVENT...
// They go through the JavaScript client, or as plain requests to the URL. It prints what the 10 s after each event did to them.
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { HarbingerClient } from "../main/client/index.js";

const PER_SECOND = 300;
const WINDOW_MS = 10_000;
/** The origin is known only roughly. */
const EARLY_MS = 200;

const [folder, via, seconds, originMs, ...events] = process.argv.slice(2);
const cluster = JSON.parse(readFileSync(`${folder}/cluster.json`, "utf8"));
/** @type {string[]} */
const urls = cluster.servers.map((/** @type {{url: string}} */ server) => server.url);
const windows = events.map((event) => ({
  name: event.split(":")[1],
  fromMs: Number(originMs) + parseInt(event) * 1000 - EARLY_MS,
}));

/** A client stays with one server. So that every fault meets some, each event gets new ones, which begin at every server. */
const clients = [...windows, undefined].map(() =>
  urls.map((_, first) => new HarbingerClient([...urls.slice(first), ...urls.slice(0, first)])),
);

/** @param {number} number */
async function search(number) {
  const [lat, lon] = [cluster.centre.lat, cluster.centre.lon].map((degrees) => degrees + (Math.random() - 0.5) / 10);
  const query = { kind: number % 7 < 3 ? "bike-dock" : "parking-bay", lat, lon, radius: 200, gte: 1, wait_ms: 0 };
  if (via === "client") {
    const period = windows.filter(({ fromMs }) => fromMs - 2000 < Date.now()).length;
    return (await clients[period][number % urls.length].search(query)).complete;
  }
  const response = await fetch(`${via}/v1/search?${new URLSearchParams(/** @type {any} */ (query))}`);
  return (await response.json()).complete;
}

const startMs = Date.now();
const searches = [];
for (let sent = 0; sent < PER_SECOND * Number(seconds); sent++) {
  const dueMs = startMs + (sent * 1000) / PER_SECOND;
  while (dueMs > Date.now()) await sleep(1);
  const complete = search(sent).catch(() => undefined);
  searches.push(complete.then((complete) => ({ dueMs, complete, tookMs: Math.round(Date.now() - dueMs) })));
}
const outcomes = await Promise.all(searches);
for (const { name, fromMs } of windows) {
  const met = outcomes.filter(({ dueMs }) => fromMs <= dueMs && dueMs < fromMs + WINDOW_MS);
  const times = met.map(({ tookMs }) => tookMs).sort((a, b) => a - b);
  const [incomplete, failed] = [false, undefined].map((sort) => met.filter(({ complete }) => complete === sort).length);
  const p99 = times[Math.floor(times.length * 0.99)];
  console.log(`${name}: p99 ${p99} ms, slowest ${times.at(-1)}, ${incomplete} incomplete, ${failed} failed`);
}
