// The Java client's Watch, which explains the method and its numbers.
/** @import { Delivery } from "./delivery.js" */
/** @import { Servers } from "./servers.js" */
/** @import { Answer, Query, WatchEvent } from "./types.js" */
import { essence, KnownRows } from "./known-rows.js";
import { HarbingerError, Unanswered } from "./servers.js";

const SILENCE_MS = 6000;
const SNAPSHOT_MS = 10_000;
const FIRST_PAUSE_MS = 100;
const LONGEST_PAUSE_MS = 5000;
const BLIND_PAUSES = 10;
const LONGEST_LINE = 64 << 20;

/** One watch, through any number of servers' failures. */
export class Watch {
  #servers;
  #delivery;
  #query;
  #request;
  #known = new KnownRows();
  /** @type {Map<string, string>} By id, the rows that were told with a later reading than the server sent. */
  #early = new Map();
  #begun = false;
  #saidLost = false;
  #pauseMs = FIRST_PAUSE_MS;

  /**
   * @param {Servers} servers
   * @param {Delivery} delivery
   * @param {Query} query
   * @param {{path: string, posted?: string, signal?: AbortSignal}} request
   */
  constructor(servers, delivery, query, request) {
    this.#servers = servers;
    this.#delivery = delivery;
    this.#query = query;
    this.#request = request;
  }

  /** @returns {AsyncGenerator<WatchEvent, void>} */
  async *events() {
    const { signal } = this.#request;
    for (let server = this.#servers.preferred; !signal?.aborted; server++) {
      try {
        yield* this.#follow(server);
      } catch (error) {
        if (signal?.aborted) return;
        if (error instanceof HarbingerError && error.status < 500 && error.status !== 429) throw error;
        if (!this.#saidLost) yield this.#lostStatus(error);
        this.#saidLost = true;
      }
      await pause(this.#pauseMs * (0.5 + Math.random()), signal);
      this.#pauseMs = Math.min(2 * this.#pauseMs, LONGEST_PAUSE_MS);
    }
  }

  /**
   * The events from one server. It always ends by throwing why it left.
   * @param {number} server
   * @returns {AsyncGenerator<WatchEvent, void>}
   */
  async *#follow(server) {
    const hangUp = new AbortController();
    const silence = new Alarm(() => hangUp.abort(new Unanswered("the server fell silent")));
    const blindness = new Alarm(() => hangUp.abort(new Unanswered("the server cannot reach part of the index")));
    const signal = AbortSignal.any([hangUp.signal, this.#request.signal ?? hangUp.signal]);
    const ticket = this.#delivery.beginWatch();
    /** @type {Answer | undefined} */
    let snapshot;
    const onBytes = () => snapshot || silence.set(SILENCE_MS);
    silence.set(SNAPSHOT_MS);
    try {
      for await (const sent of parse(this.#servers.stream(server, { ...this.#request, signal }), onBytes)) {
        // An app that took long over the last event has let the alarm go off, and gets no backlog of old statuses.
        signal.throwIfAborted();
        silence.set(SILENCE_MS);
        if (this.#delivery.hasOutlived(ticket)) throw new Unanswered("too many readings have come since it began");
        if (sent.type === "snapshot") snapshot = sent;
        if (!snapshot) throw new Unanswered("the server sent no snapshot");
        if (sent.type !== "change" && sent.complete) blindness.clear();
        else if (sent.type !== "change" && !blindness.isSet) blindness.set(BLIND_PAUSES * this.#pauseMs);
        for (const event of this.#translate(sent, snapshot)) {
          if (event.type !== "status") event.candidates = this.#deliver(ticket, event);
          if (event.type !== "change" || event.candidates.length + event.rejected.length + event.left.length > 0)
            yield event;
        }
      }
      throw new Unanswered("the server ended the stream");
    } finally {
      silence.clear();
      blindness.clear();
      hangUp.abort();
      this.#delivery.endWatch(ticket);
    }
  }

  /**
   * An event's candidates, with no reading older than a search has shown. When the server's own event of such a reading follows, it is left out.
   * @param {number} ticket
   * @param {WatchEvent & {type: "snapshot" | "change"}} event
   */
  #deliver(ticket, event) {
    const sent = event.candidates.map(({ reading }) => reading?.seq ?? 0);
    this.#delivery.deliverRows(ticket, this.#query, event.candidates);
    for (const { id } of event.rejected) this.#early.delete(id);
    for (const id of event.type === "change" ? event.left : []) this.#early.delete(id);
    return event.candidates.filter((row, n) => {
      const [told, before] = [JSON.stringify(essence(row)), this.#early.get(row.id)];
      if ((row.reading?.seq ?? 0) > sent[n]) this.#early.set(row.id, told);
      else this.#early.delete(row.id);
      return told !== before;
    });
  }

  /**
   * What the app is told of one of a server's events.
   * @param {WatchEvent} sent
   * @param {Answer} snapshot the one that began its stream
   * @returns {WatchEvent[]}
   */
  #translate(sent, snapshot) {
    if (sent.type === "change") {
      // The server compares with its own snapshot, so it sends all that that lacked.
      if (!snapshot.complete) return this.#known.news(sent);
      this.#known.update(sent);
      return [sent];
    }
    if (sent.type === "snapshot") {
      const rows = sent.candidates.length + sent.rejected.length;
      if (rows !== sent.counts.in_scope) throw new Unanswered("the snapshot has lost rows");
      const events = this.#begun ? this.#known.replace(sent) : [sent];
      if (!this.#begun) this.#known.update({ ...sent, left: [] });
      [this.#begun, this.#saidLost] = [true, false];
      return [...events, this.#status(sent.missing, sent.sent_at)];
    }
    if (!sent.complete) {
      const status = this.#status([...snapshot.missing, ...sent.missing], sent.sent_at);
      return [sent.skipped ? { ...status, skipped: true } : status];
    }
    const counts = Object.entries(this.#known.counts());
    if (snapshot.complete && counts.some(([name, count]) => Reflect.get(sent.counts, name) !== count)) {
      throw new Unanswered("the counts show that a change was lost");
    }
    this.#pauseMs = FIRST_PAUSE_MS;
    // The server's changes build on its snapshot, and not on what is known here of the parts which that lacked.
    if (!snapshot.complete) throw new Unanswered("the snapshot was incomplete");
    return [sent];
  }

  /**
   * @param {Answer["missing"]} missing
   * @param {string} sentAt
   * @returns {WatchEvent & {type: "status"}}
   */
  #status(missing, sentAt) {
    return { type: "status", complete: missing.length === 0, missing, counts: this.#known.counts(), sent_at: sentAt };
  }

  /** @param {unknown} error */
  #lostStatus(error) {
    const reason = error instanceof Error ? error.message : String(error);
    return { ...this.#status([[-180, -90, 180, 90]], new Date().toJSON()), reason };
  }
}

/**
 * Reads server-sent events. It skips those that it does not know, and throws the reason that an `end` gives.
 * @param {AsyncIterable<string>} pieces
 * @param {() => void} onBytes
 * @returns {AsyncGenerator<WatchEvent, void>}
 */
async function* parse(pieces, onBytes) {
  let [type, unfinished] = ["", ""];
  for await (const piece of pieces) {
    onBytes();
    const lines = piece.split("\n");
    lines[0] = unfinished + lines[0];
    unfinished = lines.pop() ?? "";
    if (unfinished.length > LONGEST_LINE) throw new Unanswered("an event is over 64 MB");
    for (const line of lines) {
      if (line.startsWith("event: ")) type = line.slice("event: ".length).trim();
      if (!line.startsWith("data: ") || !["snapshot", "change", "status", "end"].includes(type)) continue;
      const data = JSON.parse(line.slice("data: ".length));
      if (type === "end") throw new HarbingerError(data.status, data.detail, data.parameter);
      yield { type, ...data };
    }
  }
}

/** A timer that can be set again. */
class Alarm {
  #ring;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /** @param {() => void} ring */
  constructor(ring) {
    this.#ring = ring;
  }

  get isSet() {
    return this.#timer !== undefined;
  }

  /** @param {number} delayMs */
  set(delayMs) {
    this.clear();
    this.#timer = setTimeout(this.#ring, delayMs);
  }

  clear() {
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }
}

/**
 * Resolves after some time, or once the signal aborts.
 * @param {number} delayMs
 * @param {AbortSignal} [signal]
 */
function pause(delayMs, signal) {
  return new Promise((resolve) => {
    const end = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", end);
      resolve(undefined);
    };
    const timer = setTimeout(end, signal?.aborted ? 0 : delayMs);
    signal?.addEventListener("abort", end);
  });
}
