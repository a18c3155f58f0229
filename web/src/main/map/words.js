/** @import { Candidate, Kind } from "../client/types.js" */
import { HarbingerError, Unanswered, nowMs } from "../client/index.js";

export const VERIFIED_MS = 5000;

export const LABELS = { "verified-match": "Verified", "predicted-match": "Predicted", unchecked: "Unchecked" };

/** @type {Record<string, string>} */
const REASONS = {
  budget: "it is paused, or the reads allowed for it are used up",
  "gateway-busy": "its gateway is busy",
  "no-reply": "it did not reply",
  "not-waited": "no fresh reading in time",
  "not-asked": "this search reads no sensor",
  "not-worth-a-read": "not worth its battery",
  lapsed: "it matched when read, but that has lapsed",
  asleep: "it sleeps, and cannot be asked",
  "no-model": "no forecast yet",
  "shard-unavailable": "its servers are not answering",
};

/** @param {number} value */
export function number(value, maximumFractionDigits = 0) {
  return value.toLocaleString("en", { maximumFractionDigits });
}

/** @param {number} meters */
export function distance(meters) {
  return meters < 1000 ? `${number(meters)} m` : `${number(meters / 1000, 1)} km`;
}

/** @param {number} ms */
export function duration(ms) {
  const seconds = Math.max(0, Math.floor(ms / 1000));
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172_800 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86_400)} days`;
}

/** @param {number | null} probability rounded down, so that a forecast never reads as certain */
export function chance(probability) {
  if (probability === null) return "";
  return probability < 0.01 ? "<1%" : `${Math.min(99, Math.floor(probability * 100 + 1e-9))}%`;
}

/** @param {unknown} error */
export function messageOf(error) {
  if (error instanceof HarbingerError && error.status === 429)
    return "the cluster is too busy, or this key has used its quota";
  if (error instanceof Unanswered) return "no server is answering";
  return error instanceof Error ? error.message : String(error);
}

/**
 * What a sensor is expected to read, with its 90% interval; empty if that is not known.
 * @param {Candidate} sensor
 * @param {Kind} kind
 */
export function expectation({ expected, low, high }, { family, unit }) {
  if (typeof expected !== "number") return "";
  if (family === "two-state") return `Probably ${expected < 0.5 ? "not " : ""}${unit}. `;
  const [middle, from, to] = [expected, low, high].map((value) =>
    number(value ?? expected, family === "count" ? 0 : 2),
  );
  return `About ${middle} ${unit}${from === to ? "" : ` (${from} to ${to})`}. `;
}

/**
 * A sensor's last reading, its age, and why it is unchecked.
 * @param {Candidate} sensor
 * @param {Kind} kind
 * @param {{sentUnixMs: number, sinceMs: number, lapsed: boolean, reads: boolean}} answer when it was sent, the longest ago that may be,
 *   whether it had a reading that verified this sensor, and whether it could cause reads
 */
export function evidence({ reading, reason, probability, age_s, verified_until_ms }, kind, answer) {
  const cause = reason && answer.lapsed ? "lapsed" : reason === "not-waited" && !answer.reads ? "not-asked" : reason;
  const why = cause ? ` · ${REASONS[cause] ?? cause}` : "";
  if (!reading && age_s !== undefined)
    return `Forecast from a reading ${duration(1000 * age_s + answer.sinceMs)} old${why}`;
  if (!reading) return (probability === null ? "No reading" : "Forecast only") + why;
  const state = reading.value === 1 ? kind.unit : `not ${kind.unit}`;
  const value = kind.family === "two-state" ? state : `${number(reading.value, 2)} ${kind.unit}`;
  const verifiedAgeMs = verified_until_ms === undefined ? Infinity : VERIFIED_MS + nowMs() - verified_until_ms;
  const ageMs = Math.min(answer.sentUnixMs + answer.sinceMs - Date.parse(reading.taken_at), verifiedAgeMs);
  return `${verified_until_ms === undefined ? "Last read " : ""}${value}, ${duration(ageMs)} ago${why}`;
}
