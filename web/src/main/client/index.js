/** @import { Answer, Estimate, Kind, Options, Overview, Query, WatchEvent } from "./types.js" */
import { Delivery, onlyCounted, rowsOf } from "./delivery.js";
import { pagesOfFeed } from "./feed.js";
import { HarbingerError, Servers } from "./servers.js";
import { Watch } from "./watch.js";

export { nowMs } from "./clock.js";
export { demoteExpired } from "./delivery.js";
export { FeedGap } from "./feed.js";
export { HarbingerError, Unanswered } from "./servers.js";

/** Searches for one user: across its answers, in the order in which they resolve, no sensor's `seq` goes back. */
export class HarbingerClient {
  #servers;
  #delivery = new Delivery();

  /**
   * @param {string[]} urls any of the cluster's servers
   * @param {Options} [options]
   */
  constructor(urls, options = {}) {
    this.#servers = new Servers(urls, options);
  }

  /**
   * One answer, or one page. A candidate that it calls verified is so as the promise resolves.
   * @param {Query} asked
   * @param {{signal?: AbortSignal}} [options]
   * @returns {Promise<Answer>}
   */
  async search(asked, { signal } = {}) {
    const query = copyOf(asked);
    // It may be text. One that is no wait at all is for the server to refuse.
    const askedMs = query.demand === "none" ? 0 : (query.wait_ms ?? (query.mode === "count" ? 0 : 1000));
    const waitMs = Math.max(0, Number(askedMs) || 0);
    /**
     * A repeat waits for what is left, but never for 0: that is another search, which takes forecasts for readings.
     * @param {number} spentMs
     */
    const path = (spentMs) =>
      pathOf(
        "search",
        spentMs === 0 || waitMs === 0 ? query : { ...query, wait_ms: Math.max(1, Math.floor(waitMs - spentMs)) },
      );
    const isComplete = (/** @type {Answer} */ body) => requireRows(query, body).complete;
    const posted = bodyOf(query);
    const ticket = this.#delivery.begin();
    try {
      const { body, headers, sentMs } = await this.#servers.get({ path, posted, waitMs, isComplete, signal });
      body.kind_max_age_s = Number(headers.get("harbinger-max-age")) || 0;
      for (const candidate of rowsOf(body)) {
        if (candidate.verified_for_ms !== undefined) candidate.verified_until_ms = sentMs + candidate.verified_for_ms;
      }
      // A count that comes with no time verifies nothing. Later pages only repeat the first one's totals.
      if (query.cursor === undefined && onlyCounted(body) > 0) {
        body.counted_until_ms = sentMs + (body.counted_for_ms ?? 0);
      }
      return this.#delivery.deliver(ticket, query, body);
    } catch (error) {
      this.#delivery.abandon(ticket);
      throw error;
    }
  }

  /**
   * Every page of an answer. Each is fetched when it is asked for, so none goes stale in a queue.
   * @param {Query} query
   * @param {{signal?: AbortSignal}} [options]
   * @returns {AsyncGenerator<Answer, void>}
   */
  pages(query, { signal } = {}) {
    return this.#pages(copyOf(query), signal);
  }

  /**
   * @param {Query} query
   * @param {AbortSignal} [signal]
   */
  async *#pages(query, signal) {
    for (let cursor = query.cursor; ;) {
      const page = await this.search({ ...query, cursor }, { signal });
      const next = page.next && new URLSearchParams(page.next.split("?")[1]).get("cursor");
      yield page;
      if (!next) return;
      cursor = next;
    }
  }

  /**
   * Watches a reliable search: one snapshot, and then changes and statuses, until the loop is left or `signal` aborts.
   * When a server fails it gives a status that is not complete, starts again on another, and reports only the differences.
   * It throws only if no server would take it, as with a bad parameter or a revoked key.
   * @param {Query} asked
   * @param {{signal?: AbortSignal}} [options]
   * @returns {AsyncGenerator<WatchEvent, void>}
   */
  watch(asked, { signal } = {}) {
    const query = copyOf(asked);
    // Without these, two snapshots could not be compared.
    /** @type {Query["fields"]} */
    const fields = query.fields && [...query.fields, "label", "reason", "reading"];
    const path = pathOf("watch", {
      ...query,
      fields,
      rejected: query.rejected === "count" ? undefined : query.rejected,
    });
    return new Watch(this.#servers, this.#delivery, query, { path, posted: bodyOf(query), signal }).events();
  }

  /**
   * The feed of every saved reading, a page at a time. It needs a key that was made with `--feed`, so it is not for web pages.
   * It throws a `FeedGap` rather than leave a reading out.
   * @param {import("./types.js").FeedOptions} [options]
   */
  readings(options = {}) {
    return pagesOfFeed(this.#servers, options);
  }

  /**
   * What one sensor probably reads now or later. It contacts no sensor.
   * @param {string} id
   * @param {Pick<Query, "gte" | "gt" | "lte" | "lt" | "in_s" | "at">} [asked] a range whose probability is wanted too, and a later time
   * @returns {Promise<Estimate>}
   */
  async estimate(id, asked = {}) {
    return this.#read(`${sensorPath(id)}/estimate?${parameters(Object.entries(asked))}`, 0);
  }

  /**
   * How one sensor is registered, and its last reading.
   * @param {string} id
   * @returns {Promise<import("./types.js").Sensor>}
   */
  async sensor(id) {
    const ticket = this.#delivery.begin();
    try {
      const sensor = await this.#read(sensorPath(id), 0);
      this.#delivery.deliverRows(ticket, { kind: sensor.kind }, [sensor]);
      return sensor;
    } finally {
      this.#delivery.abandon(ticket);
    }
  }

  /**
   * One vector tile, for a map. It reads no sensor.
   * @param {[z: number, x: number, y: number]} place
   * @param {import("./types.js").TileQuery} query
   * @param {{signal?: AbortSignal}} [options]
   * @returns {Promise<Uint8Array>}
   */
  async tile(place, query, { signal } = {}) {
    const [inBody] = Object.keys(JSON.parse(bodyOf(query) ?? "{}"));
    if (inBody) throw new HarbingerError(400, `${inBody} is not a parameter of a tile`, inBody);
    const path = pathOf(`tiles/${place.join("/")}.mvt`, copyOf(query));
    // A wide tile may take a while, and asking a second server would only double that work.
    return (await this.#servers.get({ path: () => path, waitMs: 1000, isBinary: true, isComplete: () => true, signal }))
      .body;
  }

  /** @returns {Promise<Kind[]>} */
  async kinds() {
    return (await this.#read("/v1/kinds", 0)).kinds;
  }

  /** @returns {Promise<Overview>} */
  overview() {
    return this.#read("/v1/overview", 2000);
  }

  /**
   * @param {string} path
   * @param {number} waitMs
   */
  async #read(path, waitMs) {
    return (await this.#servers.get({ path: () => path, waitMs, isComplete: () => true })).body;
  }
}

/**
 * The app may change its query as soon as a call has returned. `structuredClone` would refuse a framework's proxies.
 * @param {Query} query
 * @returns {Query}
 */
function copyOf(query) {
  const nested = Object.entries(query).filter(([, value]) => typeof value === "object");
  return { ...query, ...JSON.parse(JSON.stringify(Object.fromEntries(nested), spelt)) };
}

/**
 * JSON would turn some values into null or `{}`, which a server takes for an option that was left out. So those are refused, but for an
 * infinite end of a range, which becomes the farthest number.
 * @this {Record<string, unknown>}
 * @param {string} name
 * @param {unknown} value
 */
function spelt(name, value) {
  const given = this[name];
  if (given === Infinity || given === -Infinity) return Math.sign(given) * Number.MAX_VALUE;
  const isLost =
    (given instanceof Date ? value === null : Number.isNaN(given)) ||
    ["function", "symbol"].includes(typeof given) ||
    (value instanceof Object && Symbol.iterator in value && !Array.isArray(value));
  if (isLost) throw new HarbingerError(400, `${name} cannot be sent as ${String(given)}`, name);
  return value;
}

/** @param {Query} query */
function bodyOf({ sensors, intersects, buffer_m }) {
  const body = JSON.stringify({ sensors, intersects, buffer_m }, spelt);
  return body === "{}" ? undefined : body;
}

/**
 * @param {string} call
 * @param {Query} query
 */
function pathOf(call, { where = {}, ...rest }) {
  // Only JSON can spell a value with a comma in a list, or a key that ends in ".in".
  const filters = Object.entries(where).some(([key, value]) => Array.isArray(value) || key.endsWith(".in"))
    ? [["where", JSON.stringify(where)]]
    : Object.entries(where).map(([key, value]) => [`where.${key}`, value]);
  const others = Object.entries({ ...rest, sensors: undefined, intersects: undefined, buffer_m: undefined });
  return `/v1/${call}?${parameters([...others, ...filters])}`;
}

/** @param {unknown[][]} pairs of a name and a value, which is left out if it is undefined */
function parameters(pairs) {
  const text = (/** @type {unknown} */ value) => String(value instanceof Date ? value.toJSON() : value);
  return new URLSearchParams(pairs.filter(([, value]) => value !== undefined).map((pair) => pair.map(text)));
}

/**
 * JSON has no checksum, so a whole answer of one page is held to its own counts, and one page of several to its rows.
 * @param {Query} query
 * @param {Answer} body
 */
function requireRows({ mode, cursor, rejected, limit }, body) {
  if (mode === "groups") return requireGroups(limit, body);
  if (!Array.isArray(body.candidates)) throw new TypeError("the reply is not an answer");
  const { in_scope, rejected: unlikely } = body.counts;
  const rows = body.candidates.length + (rejected === "count" ? unlikely : body.rejected.length);
  const listed = body.candidates.length + (body.rejected?.length ?? 0);
  const linked = body.next === null || /[?&]cursor=/.test(body.next);
  if (body.page_rows !== undefined && (body.page_rows !== listed || !linked)) {
    throw new TypeError("a page has lost rows, or its link to the next");
  }
  const onePage = mode !== "count" && cursor === undefined && !body.next;
  if (onePage && body.complete && rows < in_scope) throw new TypeError(`it counts ${in_scope} rows, and has ${rows}`);
  return body;
}

/**
 * Without a limit, every sensor is in a group.
 * @param {number | undefined} limit
 * @param {Answer} body
 */
function requireGroups(limit, body) {
  if (!Array.isArray(body.groups)) throw new TypeError("the reply has no groups");
  const grouped = body.groups.reduce((sum, group) => sum + group.counts.in_scope, 0);
  if (limit === undefined && grouped !== body.counts.in_scope)
    throw new TypeError("its groups do not add up to its counts");
  return body;
}

/** @param {string} id */
function sensorPath(id) {
  // However they are encoded, `fetch` takes these for steps along the path.
  if (id === "." || id === "..") throw new HarbingerError(400, `fetch cannot ask for the id "${id}"`, "id");
  return `/v1/sensors/${encodeURIComponent(id)}`;
}
