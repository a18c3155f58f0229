/** @import { HarbingerClient } from "../client/index.js" */
/** @import { Answer, Kind } from "../client/types.js" */
import { HarbingerError } from "../client/index.js";
import { VERIFIED_MS, messageOf } from "./words.js";

/**
 * A cluster that is still being upgraded from 0.4.0 refuses `demand: "none"`. Only the user may allow a search without it.
 * @param {unknown} error
 */
const refusesNoDemand = (error) =>
  error instanceof HarbingerError && error.status === 409 && error.parameter === "demand";

/**
 * Some sensors of a kind, or none if they cannot be listed without causing reads.
 * @param {HarbingerClient} client
 * @param {Kind} kind
 */
export async function sampleOf(client, { name, min }) {
  try {
    return (await client.search({ kind: name, gte: min, limit: 1000, reject_below: 0, demand: "none" })).candidates;
  } catch (error) {
    if (refusesNoDemand(error)) return [];
    throw error;
  }
}

/**
 * Why a search failed, in the words of the form.
 * @param {unknown} error
 */
export function whyRefused(error) {
  if (refusesNoDemand(error))
    return "until this cluster's upgrade is finalized, any search may read sensors. Choose a circle, and tick “May read sensors”.";
  if (error instanceof HarbingerError && error.parameter === "intersects" && /self-intersection/.test(error.message))
    return "the area's edges cross or touch each other. Press Undo, and go round the area in one direction.";
  return messageOf(error);
}

/**
 * About how long until the nearest sensor that was left unread for its budget can be read again. It is 0 if there is none, or
 * if that is not known.
 * @param {HarbingerClient} client
 * @param {Answer} answer
 */
export async function msUntilReadable(client, { candidates }) {
  const spent = candidates.find(({ reason }) => reason === "budget");
  const state = spent && (await client.sensor(spent.id).catch(() => undefined));
  if (!state || state.paused || state.reads_per_hour === 0) return 0;
  // With reads left, it is only resting after the last one.
  return state.reads_left > 0 ? VERIFIED_MS : 3_600_000 / state.reads_per_hour;
}
