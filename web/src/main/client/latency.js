// The Java client's Latency, which explains the method and its numbers.

const LEAST_LATE_MS = 10;
const MOST_LATE_MS = 1000;
/** A browser may be on any network. */
const GUESS_MS = 500;

/** How long requests take, and so when one is late. */
export class Latency {
  #meanMs = 0;
  #deviationMs = GUESS_MS / 4;

  /** @param {number} tookMs */
  add(tookMs) {
    this.#deviationMs += (Math.abs(tookMs - this.#meanMs) - this.#deviationMs) / 4;
    this.#meanMs += (tookMs - this.#meanMs) / 8;
  }

  lateMs() {
    return Math.min(Math.max(2 * this.#meanMs + 4 * this.#deviationMs, LEAST_LATE_MS), MOST_LATE_MS);
  }
}
