/** @import { Options } from "./types.js" */
import { Budget, HEDGE, RETRY, SECOND_OPINION } from "./budget.js";
import { nowMs } from "./clock.js";
import { GenerationFence } from "./generations.js";
import { Homing } from "./homing.js";
import { Latency } from "./latency.js";
import { Link } from "./link.js";
import { Pacer } from "./pacer.js";

const FIRST_PAUSE_MS = 200;
const LONGEST_PAUSE_MS = 1000;
const SECOND_OPINION_MS = 1000;
/** A page of the feed that keeps up with 64 kbit/s is never late. */
const SLOWEST_BYTE_MS = 0.125;
const LONGEST_REPLY_BYTES = 64 << 20;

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

/** No server said anything of use. */
export class Unanswered extends HarbingerError {
  /** @param {string} message */
  constructor(message) {
    super(503, message);
  }
}

/**
 * @typedef {object} Request
 * @property {(spentMs: number) => string} path
 * @property {string} [posted] JSON to send in a POST
 * @property {boolean} [isBinary] whether the body is wanted as bytes, and not as JSON
 * @property {(status: number, headers: Headers, content: Response) => Promise<any>} [read] makes the body of a success, or of a 410
 * @property {number} waitMs how long a healthy server may take
 * @property {(body: any) => boolean} isComplete throws if the body is no answer at all
 * @property {AbortSignal} [signal]
 */
/** @typedef {{server: number, body: any, headers: Headers, complete: boolean, sentMs: number, tookMs: number}} Arrival */
/** @typedef {{server: number, error: HarbingerError, unreachable?: boolean}} Failure */

/**
 * Gets each read answered by some server. The one that last gave a complete answer is asked first, unless it said that it is slow. The next is asked
 * when it fails, or as well when it is late by the measured latency, or its `Link` says to leave.
 * An incomplete answer, or a 429, is worth one other server's opinion.
 * If none of those asked has a complete answer, the next read turns to those that come after them.
 * Leaving one server that cannot be reached is free, as is leaving a silent one for the one that has since been preferred.
 * Every other repeat is paid for from the budget.
 */
export class Servers {
  #links;
  #homing;
  #headers;
  #patienceMs;
  #timeoutMs;
  #preferred = 0;
  #homecomings = 0;
  /** @type {number | undefined} The last server that a read asked in vain, unless one has had a complete answer since. */
  #lastInVain;
  #latency = new Latency();
  #pacer = new Pacer();
  #generations = new GenerationFence();
  #budget = new Budget();
  #lastRefusal = new HarbingerError(429, "the servers are refusing most requests");

  /**
   * @param {string[]} urls
   * @param {Options} options
   */
  constructor(urls, { apiKey, patienceMs, timeoutMs = 5000 }) {
    if (urls.length === 0) throw new TypeError("give at least one server's URL");
    this.#links = urls.map((url) => new Link(new URL(url).href.replace(/\/$/, ""), () => this.#lateMs()));
    this.#homing = new Homing(this.#links);
    this.#headers = new Headers(apiKey ? { "X-Api-Key": apiKey } : {});
    this.#patienceMs = patienceMs === undefined ? undefined : milliseconds("patienceMs", patienceMs);
    this.#timeoutMs = milliseconds("timeoutMs", timeoutMs);
  }

  #lateMs() {
    return this.#patienceMs ?? this.#latency.lateMs();
  }

  /** @param {Request} request */
  async get(request) {
    const heldFromMs = performance.now();
    if (!this.#budget.admit()) throw this.#lastRefusal;
    if (!(await this.#pacer.awaitTurn())) throw new HarbingerError(429, "this client has too many requests under way");
    const finished = new AbortController();
    const signal = request.signal ? AbortSignal.any([request.signal, finished.signal]) : finished.signal;
    const first = this.#links[this.#preferred];
    let leave = () => {};
    /** @type {Promise<undefined>} */
    const deserted = new Promise((resolve) => (leave = () => resolve(undefined)));
    if (request.waitMs > 0 && this.#links.length > 1) first.watch(leave);
    try {
      const arrival = await this.#race({ ...request, signal }, heldFromMs + request.waitMs + this.#timeoutMs, deserted);
      this.#budget.answered();
      this.#goHome();
      return arrival;
    } catch (error) {
      if (error instanceof HarbingerError && error.status === 429) {
        this.#lastRefusal = error;
        this.#budget.refused();
      }
      throw error;
    } finally {
      this.#pacer.ended();
      first.unwatch(leave);
      finished.abort();
    }
  }

  async #goHome() {
    const nearer = await this.#homing.nearerThan(this.#preferred);
    if (nearer === undefined) return;
    this.#preferred = nearer;
    this.#homecomings++;
  }

  /**
   * @param {Request & {signal: AbortSignal}} request
   * @param {number} deadlineMs
   * @param {Promise<undefined>} deserted resolves if the first server is not worth waiting for
   * @returns {Promise<Arrival>}
   */
  async #race(request, deadlineMs, deserted) {
    // Not by nowMs, which leaps ahead when the wall clock steps, and would leave no time for the next server.
    const startMs = performance.now();
    const count = this.#links.length;
    const first = this.#preferred;
    const homecomings = this.#homecomings;
    let last = this.#lastInVain === undefined || (this.#lastInVain + 1) % count === first ? first : this.#lastInVain;
    let askedAnother = false;
    // Once `deserted` has resolved it ends every wait at once, so it may end only one.
    let isDeserted = false;
    deserted.then(() => (isDeserted = true));
    let lastPartMs = startMs;
    // A search's answer goes stale on its way, so it gets no more time for being long.
    const progressed = (/** @type {number} */ bytes) => {
      if (request.read) deadlineMs += Math.min(performance.now() - lastPartMs, bytes * SLOWEST_BYTE_MS);
      lastPartMs = performance.now();
    };
    const underWay = new Map([[first, this.#ask(first, request, 0, progressed)]]);
    /** @type {Arrival | undefined} */
    let incomplete;
    /** @param {() => boolean} pay */
    const askNext = (pay) => {
      const turns = Array.from({ length: count }, (_, turn) => (last + 1 + turn) % count);
      const next = turns.find((server) => !underWay.has(server) && server !== incomplete?.server);
      if (next === undefined || !pay()) return;
      last = next;
      askedAnother = true;
      underWay.set(next, this.#ask(next, request, performance.now() - startMs, progressed));
    };
    /** @type {HarbingerError} */
    let error = new Unanswered("no server answered in time");
    let [opinionsLeft, failures, silences, freeMoves] = [Math.min(2, count), 0, 0, 1];
    while (performance.now() < deadlineMs) {
      const quietMs =
        underWay.size > 0
          ? Math.max(0, startMs + request.waitMs - performance.now()) + this.#lateMs() * 2 ** silences
          : Math.min(FIRST_PAUSE_MS * 2 ** (failures / count - 1), LONGEST_PAUSE_MS) * (0.5 + Math.random() / 2);
      const awaited = [...underWay.values(), ...(silences === 0 && !askedAnother && !isDeserted ? [deserted] : [])];
      const outcome = await firstWithin(Math.min(quietMs, deadlineMs - performance.now()), awaited);
      request.signal.throwIfAborted();
      if (!outcome) {
        const need = underWay.size > 0 && silences++ === 0 ? HEDGE : RETRY;
        // It may have answered others while it held this one for a reading.
        const quietSinceMs = Math.max(startMs, performance.now() - this.#lateMs());
        const forsaken = (/** @type {number} */ server) =>
          server !== this.#preferred && this.#links[server].heardMs < quietSinceMs;
        const free = underWay.size > 0 && [...underWay.keys()].every(forsaken) && freeMoves-- > 0;
        if (free) last = (this.#preferred + count - 1) % count;
        if (performance.now() < deadlineMs) askNext(() => free || this.#budget.trySpend(need));
        continue;
      }
      underWay.delete(outcome.server);
      if ("error" in outcome) {
        // A server's own refusal says more than another's silence.
        if (!outcome.unreachable || error.status === 429 || error instanceof Unanswered) error = outcome.error;
        const { status } = outcome.error;
        if (status < 500 && status !== 429) throw error;
        if (this.#preferred === outcome.server) this.#preferred = (outcome.server + 1) % count;
        if (status >= 500) {
          const free = outcome.unreachable && freeMoves-- > 0;
          if (++failures % count !== 0) askNext(() => free || this.#budget.trySpend(RETRY));
          continue;
        }
      } else if (outcome.complete) {
        // A read that was under way at the far server must not take the client back there.
        if (homecomings === this.#homecomings)
          this.#preferred = (outcome.server + (outcome.headers.has("Harbinger-Slow") ? 1 : 0)) % count;
        this.#lastInVain = undefined;
        this.#links[outcome.server].wonRace();
        if (request.waitMs === 0) this.#latency.add(outcome.tookMs);
        if (underWay.has(first)) this.#links[first].lostRace();
        return outcome;
      } else {
        incomplete = outcome;
        const opinionMs = Math.max(SECOND_OPINION_MS, 2 * this.#lateMs());
        deadlineMs = Math.min(deadlineMs, Math.max(performance.now(), startMs + request.waitMs) + opinionMs);
      }
      if (--opinionsLeft === 0) break;
      if (underWay.size === 0) askNext(() => this.#budget.trySpend(incomplete ? SECOND_OPINION : HEDGE));
      if (underWay.size === 0) break;
    }
    if (askedAnother && (incomplete || underWay.size > 0)) this.#lastInVain = last;
    if (incomplete) return incomplete;
    throw error;
  }

  /**
   * @param {number} server
   * @param {Request} request
   * @param {number} spentMs
   * @param {(bytes: number) => void} progressed hears of each part of the body
   * @returns {Promise<Arrival | Failure>} never a rejection
   */
  async #ask(server, { path, posted, isBinary, read, isComplete, signal }, spentMs, progressed) {
    const { url } = this.#links[server];
    const sentMs = nowMs();
    try {
      const response = await this.#fetch(url + path(spentMs), posted, signal);
      this.#links[server].heardMs = performance.now();
      if (!this.#generations.admits(response.headers)) return { server, error: superseded(url), unreachable: true };
      if (response.ok || (read && response.status === 410)) {
        const content = bounded(response, progressed);
        const bytes = async () => new Uint8Array(await content.arrayBuffer());
        const body = await (read?.(response.status, response.headers, content) ??
          (isBinary ? bytes() : content.json()));
        return {
          server,
          body,
          headers: response.headers,
          complete: isComplete(body),
          sentMs,
          tookMs: nowMs() - sentMs,
        };
      }
      return { server, error: await refusalIn(response, url) };
    } catch (cause) {
      return { server, error: new Unanswered(`${url} gave no usable reply (${cause})`), unreachable: true };
    }
  }

  /** The server that last gave a complete answer. */
  get preferred() {
    return this.#preferred;
  }

  /**
   * Asks one server, once, and gives its reply's text as that arrives.
   * @param {number} server counts on from the last to the first
   * @param {{path: string, posted?: string, signal: AbortSignal}} request
   * @returns {AsyncGenerator<string, void>}
   */
  async *stream(server, { path, posted, signal }) {
    const { url } = this.#links[server % this.#links.length];
    const response = await this.#fetch(url + path, posted, signal);
    if (!this.#generations.admits(response.headers)) throw superseded(url);
    if (!response.ok || !response.body) throw await refusalIn(response, url);
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
      // A search may learn of a later generation at any time.
      if (!this.#generations.admits(response.headers)) throw superseded(url);
      yield piece.value;
    }
  }

  /**
   * @param {string} address
   * @param {string | undefined} posted
   * @param {AbortSignal | undefined} signal
   */
  #fetch(address, posted, signal) {
    const headers = new Headers(this.#headers);
    if (posted) headers.set("Content-Type", "application/json");
    // An answer from a cache would be verified from the wrong moment.
    return fetch(address, { method: posted ? "POST" : "GET", headers, body: posted, signal, cache: "no-store" });
  }
}

/** @param {string} url */
function superseded(url) {
  return new Unanswered(
    `${url} is from an earlier generation of the cluster than another server, so its data is out of date`,
  );
}

/**
 * @param {Response} response
 * @param {string} url
 */
async function refusalIn(response, url) {
  const { detail = `${url} answered ${response.status}`, parameter } = await jsonOf(response).catch(() => ({}));
  return new HarbingerError(response.status, detail, parameter);
}

/**
 * @param {string} name
 * @param {unknown} given a number, which may come as text
 */
function milliseconds(name, given) {
  if (!(Number(String(given).trim() || NaN) >= 0))
    throw new TypeError(`${name} must be a number of milliseconds, not "${given}"`);
  return Number(given);
}

/**
 * @param {Response} response
 * @returns {Promise<any>}
 */
function jsonOf(response) {
  return bounded(response).json();
}

/**
 * @param {Response} response
 * @param {(bytes: number) => void} [progressed]
 */
function bounded({ body }, progressed) {
  let bytes = 0;
  const counter = new TransformStream({
    transform(chunk, controller) {
      bytes += chunk.byteLength;
      progressed?.(chunk.byteLength);
      if (bytes > LONGEST_REPLY_BYTES) throw new RangeError("the reply is over 64 MB");
      controller.enqueue(chunk);
    },
  });
  return new Response(body?.pipeThrough(counter));
}

/**
 * @template T
 * @param {number} limitMs
 * @param {Promise<T | undefined>[]} promises
 * @returns {Promise<T | undefined>}
 */
function firstWithin(limitMs, promises) {
  /** @type {ReturnType<typeof setTimeout>} */
  let timer;
  /** @type {Promise<undefined>} */
  const late = new Promise((resolve) => (timer = setTimeout(() => resolve(undefined), limitMs)));
  return Promise.race([...promises, late]).finally(() => clearTimeout(timer));
}
