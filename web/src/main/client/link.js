// Part of the Java client's Link, which explains the method and its numbers.

const RACES_TO_LOSE = 3;
const QUIET_MS = 200;
const LEAST_PING_PATIENCE_MS = 60;
const TIMING_PATIENCE_MS = 1000;

/**
 * What a client knows of one server. A search that may wait for sensors cannot tell a slow reply from none. So it watches
 * the link, which says when to leave: once the server keeps losing races to others, or ignores a health check.
 */
export class Link {
  /** When the server last replied. */
  heardMs = -Infinity;
  #lostInARow = 0;
  #lateMs;
  /** @type {Set<() => void>} */
  #watchers = new Set();
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #checking = false;

  /**
   * @param {string} url
   * @param {() => number} lateMs
   */
  constructor(url, lateMs) {
    this.url = url;
    this.#lateMs = lateMs;
  }

  /** @param {() => void} leave called once at most */
  watch(leave) {
    this.#watchers.add(leave);
    this.#checkLater();
  }

  /** @param {() => void} leave */
  unwatch(leave) {
    this.#watchers.delete(leave);
    if (this.#watchers.size > 0) return;
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }

  /** A later request to another server was answered first. */
  lostRace() {
    if (++this.#lostInARow >= RACES_TO_LOSE) this.#desert();
  }

  wonRace() {
    this.#lostInARow = 0;
  }

  /** The time of a health check on an open connection, or infinity. */
  async roundTripMs() {
    const signal = AbortSignal.timeout(TIMING_PATIENCE_MS);
    try {
      await this.#ping(signal);
      const askedMs = performance.now();
      await this.#ping(signal);
      return performance.now() - askedMs;
    } catch {
      return Infinity;
    }
  }

  /** @param {AbortSignal} signal */
  #ping(signal) {
    return fetch(`${this.url}/healthz`, { method: "HEAD", mode: "no-cors", cache: "no-store", signal });
  }

  #desert() {
    for (const leave of this.#watchers) leave();
    this.#watchers.clear();
  }

  #checkLater() {
    if (this.#watchers.size > 0 && !this.#checking) this.#timer ??= setTimeout(() => this.#check(), QUIET_MS);
  }

  async #check() {
    this.#timer = undefined;
    const askedMs = performance.now();
    if (askedMs - this.heardMs >= QUIET_MS) {
      this.#checking = true;
      const signal = AbortSignal.timeout(Math.ceil(Math.max(this.#lateMs(), LEAST_PING_PATIENCE_MS)));
      // Only silence counts. A server that has gone fails the searches themselves.
      await this.#ping(signal).catch(() => {});
      this.#checking = false;
      if (signal.aborted && this.heardMs < askedMs) this.#desert();
    }
    this.#checkLater();
  }
}
