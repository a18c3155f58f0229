/** @import { FeedOptions, FeedPage } from "./types.js" */
/** @import { Servers } from "./servers.js" */
import { HarbingerError } from "./servers.js";

const WAIT_MS = 30_000;
/** Besides its wait, a server may take this long over a page before another is asked too. */
const PAGE_MS = 4000;
const PAUSE_MS = 1000;

/** The feed cannot go on from its cursor without leaving readings out. To go on all the same, start again after `resume`. */
export class FeedGap extends HarbingerError {
  /** @param {{detail: string, gap: import("./types.js").Gap, resume: string}} problem */
  constructor({ detail, gap, resume }) {
    super(410, detail, "after");
    this.gap = gap;
    this.resume = resume;
  }
}

/**
 * @param {Servers} servers
 * @param {FeedOptions} options
 * @returns {AsyncGenerator<FeedPage, void>}
 */
export async function* pagesOfFeed(servers, { kind, after, follow = false, onTrouble, signal }) {
  // The first request does not wait, so that the caller learns at once where it starts.
  for (let cursor = after ?? undefined, waitMs = 0; ;) {
    const path = (/** @type {number} */ spentMs) =>
      `/v1/readings?${new URLSearchParams({
        wait_s: String(Math.ceil(Math.max(0, waitMs - spentMs) / 1000)),
        ...(kind !== undefined && { kind }),
        ...(cursor !== undefined && { after: cursor }),
      })}`;
    let page;
    try {
      const request = { path, waitMs: waitMs + PAGE_MS, read: pageIn, isComplete: () => true, signal };
      page = (await servers.get(request)).body;
    } catch (error) {
      if (!follow || !(error instanceof HarbingerError) || (error.status < 500 && error.status !== 429)) throw error;
      onTrouble?.(error);
      await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
      continue;
    }
    if (page instanceof FeedGap) throw page;
    const { more } = page;
    [cursor, waitMs] = [page.cursor, follow ? WAIT_MS : 0];
    yield page;
    if (!follow && !more) return;
  }
}

/**
 * @param {number} status
 * @param {Headers} headers
 * @param {Response} content
 * @returns {Promise<FeedPage | FeedGap>}
 */
async function pageIn(status, headers, content) {
  if (status === 410) return new FeedGap(await content.json());
  const cursor = headers.get("harbinger-cursor");
  const lines = (await content.text()).split("\n");
  if (!cursor || lines.pop() !== "") throw new TypeError("a page of the feed lacks its cursor or its end");
  return { readings: lines.map((line) => JSON.parse(line)), cursor, more: headers.get("harbinger-more") !== "false" };
}
