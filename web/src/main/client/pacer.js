// The Java client's SendPacer, which explains the method and its numbers.

const SENT_PER_LOOK = 64;
const BURST_PATIENCE_MS = 3000;
const OVERLOAD_PATIENCE_MS = 20;
const CALM_MS = 500;
const MOST_HELD = 65_536;
/** Outside a browser each takes a connection of its own. */
const MOST_UNDER_WAY = 1024;

/** Keeps a client from sending requests faster than it can read their answers. The newest held request leaves first. */
export class Pacer {
  /** @type {{sinceMs: number, resolve: (admitted: boolean) => void}[]} */
  #held = [];
  #sentSinceLook = 0;
  #underWay = 0;
  #looking = false;
  #overloadedUntilMs = 0;

  /** @returns {boolean | Promise<boolean>} whether one more request may be sent. If so, call `ended` after it. */
  awaitTurn() {
    this.#lookLater();
    if (this.#admit()) return true;
    if (this.#held.length >= MOST_HELD) return false;
    return new Promise((resolve) => this.#held.push({ sinceMs: performance.now(), resolve }));
  }

  ended() {
    this.#underWay--;
  }

  #admit() {
    if (this.#sentSinceLook >= SENT_PER_LOOK || this.#underWay >= MOST_UNDER_WAY) return false;
    this.#sentSinceLook++;
    this.#underWay++;
    return true;
  }

  #lookLater() {
    if (!this.#looking) setTimeout(() => this.#afterLook()); // A timer, unlike a promise, lets the sockets be read first.
    this.#looking = true;
  }

  #afterLook() {
    this.#looking = false;
    this.#sentSinceLook = 0;
    this.#refuseOlderThan(BURST_PATIENCE_MS);
    while (this.#held.length > 0 && this.#admit()) this.#held.pop()?.resolve(true);
    if (performance.now() < this.#overloadedUntilMs) this.#refuseOlderThan(OVERLOAD_PATIENCE_MS);
    if (this.#held.length > 0) this.#lookLater();
  }

  /** @param {number} patienceMs */
  #refuseOlderThan(patienceMs) {
    const nowMs = performance.now();
    const kept = this.#held.findIndex(({ sinceMs }) => nowMs - sinceMs <= patienceMs);
    for (const { resolve } of this.#held.splice(0, kept < 0 ? this.#held.length : kept)) {
      this.#overloadedUntilMs = nowMs + CALM_MS;
      resolve(false);
    }
  }
}
