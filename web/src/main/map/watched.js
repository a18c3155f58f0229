/** @import { HarbingerClient } from "../client/index.js" */
/** @import { Answer, Candidate, Query } from "../client/types.js" */
import { nowMs } from "../client/index.js";

/** @typedef {Candidate & {heardMs?: number}} Row A watch's row has its chance and estimate as of `heardMs`. */

/**
 * Turns a watch's events into whole answers: the snapshot, with every change so far laid over it. Wherever the watch is
 * blind, sensors are unchecked.
 * @param {HarbingerClient} client
 * @param {Query} query
 * @param {AbortSignal} signal
 * @returns {AsyncGenerator<Answer, void>}
 */
export async function* watchedAnswers(client, query, signal) {
  /** @type {Map<string, {sensor: Candidate, heardMs: number}>} */
  const candidates = new Map();
  /** @type {Map<string, number>} */
  const rejectedChances = new Map();
  let status = { complete: false, missing: /** @type {Answer["missing"]} */ ([]), clockOffsetMs: 0 };
  for await (const event of client.watch(query, { signal })) {
    const heardMs = nowMs();
    if (event.type !== "change") {
      // The client dates a status by its own clock when it has lost its server.
      const isDated = event.type === "snapshot" || event.complete;
      const clockOffsetMs = isDated ? Date.parse(event.sent_at) - heardMs : status.clockOffsetMs;
      status = { complete: event.complete, missing: event.missing, clockOffsetMs };
    }
    if (event.type !== "status") {
      const replaced = [...event.candidates, ...event.rejected].map(({ id }) => id);
      for (const id of replaced.concat(event.type === "change" ? event.left : [])) {
        candidates.delete(id);
        rejectedChances.delete(id);
      }
      for (const sensor of event.candidates) candidates.set(sensor.id, { sensor, heardMs });
      for (const { id, probability } of event.rejected) rejectedChances.set(id, probability ?? 0);
    }
    const sensors = [...candidates.values()]
      .map((row) => aged(row.sensor, row.heardMs, heardMs))
      .map((sensor) => (status.missing.some((box) => holds(box, sensor)) ? unseen(sensor) : sensor));
    yield {
      ...totals(sensors, [...rejectedChances.values()], status.complete),
      candidates: sensors,
      rejected: [],
      complete: status.complete,
      missing: status.missing,
      next: null,
      sent_at: new Date(heardMs + status.clockOffsetMs).toJSON(),
    };
  }
}

/**
 * @param {Candidate} sensor
 * @param {number} heardMs
 * @param {number} untilMs
 * @returns {Row}
 */
function aged(sensor, heardMs, untilMs) {
  const age_s = sensor.age_s === undefined ? undefined : sensor.age_s + (untilMs - heardMs) / 1000;
  return { ...sensor, heardMs, age_s };
}

/**
 * @param {Answer["missing"][number]} box
 * @param {Candidate} sensor
 */
function holds([west, south, east, north], { lat, lon }) {
  return lat >= south && lat <= north && (west <= east ? lon >= west && lon <= east : lon >= west || lon <= east);
}

/**
 * @param {Row} sensor
 * @returns {Row}
 */
function unseen(sensor) {
  return { ...sensor, label: "unchecked", reason: "shard-unavailable", probability: null, expected: null };
}

/**
 * @param {Candidate[]} sensors
 * @param {number[]} rejectedChances
 * @param {boolean} complete if not, any rejected sensor may be where the watch is blind, since it has no place
 */
function totals(sensors, rejectedChances, complete) {
  const count = (/** @type {string} */ wanted) => sensors.filter(({ label }) => label === wanted).length;
  const chances = sensors.map(({ probability }) => probability ?? 0).concat(rejectedChances);
  return {
    counts: {
      in_scope: chances.length,
      verified_match: count("verified-match"),
      predicted_match: count("predicted-match"),
      unchecked: count("unchecked") + (complete ? 0 : rejectedChances.length),
      rejected: complete ? rejectedChances.length : 0,
    },
    expected_matches: chances.reduce((sum, chance) => sum + chance, 0),
  };
}
