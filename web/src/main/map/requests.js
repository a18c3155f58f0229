/** @import { HarbingerClient } from "../client/index.js" */
/** @import { Answer, Query } from "../client/types.js" */
import { HarbingerError } from "../client/index.js";
import { VERIFIED_MS } from "./words.js";

/**
 * A cluster that is still being upgraded refuses `demand: "none"`, and the page must work there too.
 * @param {HarbingerClient} client
 * @param {Query} query
 * @param {AbortSignal} [signal]
 */
export async function search(client, query, signal) {
  try {
    return await client.search(query, { signal });
  } catch (error) {
    if (!(error instanceof HarbingerError && error.status === 409 && error.parameter === "demand")) throw error;
    return client.search({ ...query, demand: undefined, wait_ms: 0 }, { signal });
  }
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
