/** @import { Link } from "./link.js" */

/** As in the Java client: the zones of one site are closer than this. */
const FAR_MS = 10;
const FIRST_GAP_MS = 2000;
const LONGEST_GAP_MS = 60_000;

/**
 * Brings a client back from a far server after a failover. The list has the nearest servers first, so it times those that come before
 * the one in use. Each look puts off the next for twice as long, since a near server that answers health checks may still fail searches.
 */
export class Homing {
  #links;
  #gapMs = FIRST_GAP_MS;
  /** @type {number | undefined} Unset while the client is at the first server. */
  #dueMs;
  #awayMs = -Infinity;

  /** @param {Link[]} links */
  constructor(links) {
    this.#links = links;
  }

  /**
   * Call it for each read. It gives the first server that is much nearer than `present`, if a look is due and finds one.
   * @param {number} present
   * @returns {Promise<number | undefined>}
   */
  async nearerThan(present) {
    const nowMs = performance.now();
    if (present === 0) return (this.#dueMs = undefined);
    if (nowMs - this.#awayMs > 2 * LONGEST_GAP_MS) this.#gapMs = FIRST_GAP_MS;
    this.#awayMs = nowMs;
    if (nowMs < (this.#dueMs ??= nowMs + this.#gapMs)) return undefined;
    this.#gapMs = Math.min(2 * this.#gapMs, LONGEST_GAP_MS);
    this.#dueMs = nowMs + this.#gapMs;
    const presentMs = await this.#links[present].roundTripMs();
    if (presentMs <= FAR_MS) return undefined;
    const earlierMs = await Promise.all(this.#links.slice(0, present).map((link) => link.roundTripMs()));
    const nearer = earlierMs.findIndex((ms) => ms + FAR_MS < presentMs);
    return nearer < 0 ? undefined : nearer;
  }
}
