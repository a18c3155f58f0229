/** @import { HarbingerClient } from "../client/index.js" */
/** @import { Answer, Candidate, Query } from "../client/types.js" */
import { nowMs } from "../client/index.js";

/**
 * Turns a watch's events into whole answers: the snapshot, with every change so far laid over it.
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
      status = { complete: event.complete, missing: event.missing, clockOffsetMs: Date.parse(event.sent_at) - heardMs };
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
    const sensors = [...candidates.values()].map((row) => aged(row.sensor, heardMs - row.heardMs));
    yield {
      ...totals(sensors, [...rejectedChances.values()]),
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
 * @param {number} byMs
 */
function aged(sensor, byMs) {
  return { ...sensor, age_s: sensor.age_s === undefined ? undefined : sensor.age_s + byMs / 1000 };
}

/**
 * @param {Candidate[]} sensors
 * @param {number[]} rejectedChances
 */
function totals(sensors, rejectedChances) {
  const count = (/** @type {string} */ wanted) => sensors.filter(({ label }) => label === wanted).length;
  const chances = sensors.map(({ probability }) => probability ?? 0).concat(rejectedChances);
  return {
    counts: {
      in_scope: chances.length,
      verified_match: count("verified-match"),
      predicted_match: count("predicted-match"),
      unchecked: count("unchecked"),
      rejected: rejectedChances.length,
    },
    expected_matches: chances.reduce((sum, chance) => sum + chance, 0),
  };
}
