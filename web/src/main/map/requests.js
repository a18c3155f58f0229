/** @import { HarbingerClient } from "../client/index.js" */
/** @import { Answer, Query } from "../client/types.js" */
import { VERIFIED_MS } from "./words.js";

/** More pages than this would take too long to fetch and to draw. */
const MOST_PAGES = 5;

/**
 * An answer with the candidates of its first few pages. Its `next` is null only if those are all.
 * @param {HarbingerClient} client
 * @param {Query} query
 * @param {AbortSignal} signal
 */
export async function firstPages(client, query, signal) {
  /** @type {Answer[]} */
  const pages = [];
  for await (const page of client.pages(query, { signal })) {
    if (pages.push(page) === MOST_PAGES) break;
  }
  return {
    ...pages[0],
    candidates: pages.flatMap((page) => page.candidates),
    complete: pages.every((page) => page.complete),
    missing: pages.flatMap((page) => page.missing),
    next: pages[pages.length - 1].next,
  };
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
