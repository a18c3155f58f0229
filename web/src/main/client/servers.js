/** @import { Options } from "./types.js" */
import { nowMs } from "./clock.js";

const RETRY_PAUSE_MS = 200;

/** A request that was refused, or that no server answered (status 503). */
export class HarbingerError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   * @param {string} [parameter] the parameter or header at fault
   */
  constructor(status, message, parameter) {
    super(message);
    this.name = "HarbingerError";
    this.status = status;
    this.parameter = parameter;
  }
}

/**
 * @typedef {object} Request
 * @property {(spentMs: number) => string} path
 * @property {number} waitMs how long a healthy server may take
 * @property {(body: any) => boolean} isComplete throws if the body is no answer at all
 * @property {AbortSignal} [signal]
 */
/** @typedef {{server: number, body: any, complete: boolean, sentMs: number}} Arrival */
/** @typedef {{server: number, error: HarbingerError}} Failure */

/**
 * Gets each read answered by some server. The one that last gave a complete answer is asked first. The next is asked
 * when it fails, or as well when it is late. An incomplete answer, or a 429, is worth one other server's opinion.
 */
export class Servers {
  #urls;
  #headers;
  #patienceMs;
  #timeoutMs;
  #preferred = 0;

  /**
   * @param {string[]} urls
   * @param {Options} options
   */
  constructor(urls, { apiKey, patienceMs = 500, timeoutMs = 5000 }) {
    if (urls.length === 0) throw new TypeError("give at least one server's URL");
    this.#urls = urls.map((url) => new URL(url).href.replace(/\/$/, ""));
    this.#headers = new Headers(apiKey ? { "X-Api-Key": apiKey } : {});
    this.#patienceMs = patienceMs;
    this.#timeoutMs = timeoutMs;
  }

  /** @param {Request} request */
  async get(request) {
    const finished = new AbortController();
    const signal = request.signal ? AbortSignal.any([request.signal, finished.signal]) : finished.signal;
    try {
      return await this.#race({ ...request, signal });
    } finally {
      finished.abort();
    }
  }

  /**
   * @param {Request & {signal: AbortSignal}} request
   * @returns {Promise<Arrival>}
   */
  async #race(request) {
    const startMs = nowMs();
    const count = this.#urls.length;
    /** @type {Map<number, Promise<Arrival | Failure>>} */
    const underWay = new Map();
    /** @type {Arrival | undefined} */
    let incomplete;
    let error = new HarbingerError(503, "no server answered in time");
    let deadlineMs = startMs + request.waitMs + this.#timeoutMs;
    let opinionsLeft = Math.min(2, count);
    for (let first = this.#preferred, turn = 0; opinionsLeft > 0 && nowMs() < deadlineMs; turn++) {
      const server = (first + turn) % count;
      const spentMs = turn === 0 ? 0 : nowMs() - startMs;
      if (!underWay.has(server) && server !== incomplete?.server) {
        underWay.set(server, this.#ask(server, request, spentMs));
      }
      const lateMs = Math.max(0, request.waitMs - spentMs) + this.#patienceMs;
      const outcome = await firstWithin(Math.min(lateMs, deadlineMs - nowMs()), [...underWay.values()]);
      request.signal.throwIfAborted();
      if (!outcome) continue;
      underWay.delete(outcome.server);
      if ("error" in outcome) {
        error = outcome.error;
        if (error.status === 429) opinionsLeft--;
        else if (error.status < 500) throw error;
        else if ((turn + 1) % count === 0) await firstWithin(RETRY_PAUSE_MS, []);
      } else if (outcome.complete) {
        this.#preferred = outcome.server;
        return outcome;
      } else {
        incomplete = outcome;
        opinionsLeft--;
        deadlineMs = Math.min(deadlineMs, Math.max(nowMs(), startMs + request.waitMs) + 2 * this.#patienceMs);
      }
    }
    if (incomplete) return incomplete;
    throw error;
  }

  /**
   * @param {number} server
   * @param {Request} request
   * @param {number} spentMs
   * @returns {Promise<Arrival | Failure>} never a rejection
   */
  async #ask(server, { path, isComplete, signal }, spentMs) {
    const url = this.#urls[server];
    const sentMs = nowMs();
    try {
      // An answer from a cache would be verified from the wrong moment.
      const response = await fetch(url + path(spentMs), { headers: this.#headers, signal, cache: "no-store" });
      if (response.ok) {
        const body = await response.json();
        return { server, body, complete: isComplete(body), sentMs };
      }
      const { detail = `${url} answered ${response.status}`, parameter } = await response.json().catch(() => ({}));
      return { server, error: new HarbingerError(response.status, detail, parameter) };
    } catch (cause) {
      return { server, error: new HarbingerError(503, `${url} gave no usable reply (${cause})`) };
    }
  }
}

/**
 * @template T
 * @param {number} limitMs
 * @param {Promise<T>[]} promises
 * @returns {Promise<T | undefined>}
 */
function firstWithin(limitMs, promises) {
  /** @type {ReturnType<typeof setTimeout>} */
  let timer;
  /** @type {Promise<undefined>} */
  const late = new Promise((resolve) => (timer = setTimeout(() => resolve(undefined), limitMs)));
  return Promise.race([...promises, late]).finally(() => clearTimeout(timer));
}
