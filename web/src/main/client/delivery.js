/** @import { Answer, Candidate, Query, Reading } from "./types.js" */
import { nowMs } from "./clock.js";

const VERIFIED_MS = 5000;
const DEFAULT_CONFIDENCE = 0.9;
const MOST_SENSORS_A_WATCH = 10_000;

/**
 * Keeps the freshness and sequence promises for one user, by the method that the Java client's `Delivery` explains.
 * Call `begin` before a request leaves, and then `deliver` or `abandon`.
 */
export class Delivery {
  /** @type {Set<number>} */
  #underWay = new Set();
  /** @type {Map<string, {reading: Reading, verified: boolean, kind?: string, lat?: number, lon?: number, lastTicket: number}>} By sensor, in the order of `lastTicket`. */
  #shown = new Map();
  #lastTicket = 0;
  #forgottenThroughTicket = 0;
  #maxRemembered;

  constructor(maxRemembered = 250_000) {
    this.#maxRemembered = maxRemembered;
  }

  /** Returns the ticket of a request that is about to leave. */
  begin() {
    this.#underWay.add(++this.#lastTicket);
    return this.#lastTicket;
  }

  /**
   * Ends a request, and changes its answer in place to what the user may see now.
   * @param {number} ticket
   * @param {Query} query
   * @param {Answer} answer
   */
  deliver(ticket, query, answer) {
    for (const candidate of rowsOf(answer)) this.#keepRising(ticket, query, candidate);
    this.abandon(ticket);
    demoteExpired(query, answer);
    return answer;
  }

  /** @param {number} ticket of a request that failed */
  abandon(ticket) {
    this.#underWay.delete(ticket);
    this.#forgetOldest();
  }

  /** As `begin`, for a watch's stream. It makes room for the watch's own readings. */
  beginWatch() {
    this.#maxRemembered += MOST_SENSORS_A_WATCH;
    return this.begin();
  }

  /**
   * Whether a stream has lasted so long that readings which it needs have been forgotten. Its watch then starts again.
   * @param {number} ticket
   */
  hasOutlived(ticket) {
    return ticket <= this.#forgottenThroughTicket;
  }

  /**
   * As `deliver`, for a watch's event or one sensor. The request stays under way.
   * @param {number} ticket
   * @param {Query} query
   * @param {Candidate[]} candidates
   */
  deliverRows(ticket, query, candidates) {
    for (const candidate of candidates) this.#keepRising(ticket, query, candidate);
    this.#forgetOldest();
  }

  /** @param {number} ticket */
  endWatch(ticket) {
    this.#maxRemembered -= MOST_SENSORS_A_WATCH;
    this.abandon(ticket);
  }

  #forgetOldest() {
    const [oldestTicket = Infinity] = this.#underWay;
    for (const [id, { lastTicket }] of this.#shown) {
      if (lastTicket >= oldestTicket && this.#shown.size <= this.#maxRemembered) break;
      this.#forgottenThroughTicket = lastTicket;
      this.#shown.delete(id);
    }
  }

  /**
   * @param {number} ticket
   * @param {Query} query
   * @param {Candidate} candidate
   */
  #keepRising(ticket, query, candidate) {
    const { id, reading, lat, lon } = candidate;
    if (!reading) return;
    const before = this.#shown.get(id);
    if (!before && ticket <= this.#forgottenThroughTicket) {
      withholdReading(candidate);
    } else if (!before || before.reading.seq < reading.seq) {
      this.#shown.delete(id);
      const verified = candidate.label === "verified-match";
      this.#shown.set(id, {
        reading: { ...reading },
        verified,
        kind: query.kind,
        lat,
        lon,
        lastTicket: this.#lastTicket,
      });
    } else if (before.reading.seq > reading.seq) {
      const samePlace = lat !== undefined && lon !== undefined && before.lat === lat && before.lon === lon;
      if (!samePlace || query.kind === undefined || before.kind !== query.kind) return withholdReading(candidate);
      // A later reading that verified is younger, so it lasts at least as long. Any other may be a push.
      candidate.reading = { ...before.reading };
      if (!before.verified || !inRange(query, before.reading.value)) delete candidate.verified_until_ms;
    }
  }
}

/** @param {Candidate} candidate */
function withholdReading(candidate) {
  delete candidate.reading;
  delete candidate.verified_until_ms;
}

/**
 * Relabels, in place, each verified match that has run out, by its forecast. Call it before using a kept answer.
 * Matches that are only counted become unchecked together.
 * @param {Query} query
 * @param {Answer} answer
 * @returns {boolean} whether anything changed
 */
export function demoteExpired(query, answer, atMs = nowMs()) {
  const groupOf = new Map(answer.groups?.map((group) => [group.best.id, group]));
  const expired = rowsOf(answer).filter(
    (candidate) => candidate.label === "verified-match" && (candidate.verified_until_ms ?? atMs) <= atMs,
  );
  for (const candidate of expired) {
    const ageMs = VERIFIED_MS + atMs - (candidate.verified_until_ms ?? atMs);
    const maxAgeMs = (query.max_age_s ?? answer.kind_max_age_s ?? 0) * 1000;
    const predicted = ageMs <= maxAgeMs && isPredicted(query, candidate.probability);
    candidate.label = predicted ? "predicted-match" : "unchecked";
    if (!predicted) candidate.reason = "not-waited";
    delete candidate.verified_for_ms;
    delete candidate.verified_until_ms;
    // Later pages carry the first page's counts, which need not include this row as verified.
    for (const counts of [answer.counts, groupOf.get(candidate.id)?.counts]) {
      if (query.cursor === undefined && counts && counts.verified_match > 0) {
        counts.verified_match--;
        counts[predicted ? "predicted_match" : "unchecked"]++;
      }
    }
  }
  if ((answer.counted_until_ms ?? Infinity) > atMs) return expired.length > 0;
  const unlisted = onlyCounted(answer);
  delete answer.counted_for_ms;
  delete answer.counted_until_ms;
  answer.counts.verified_match -= unlisted;
  answer.counts.unchecked += unlisted;
  for (const { counts, best } of answer.groups ?? []) {
    const listed = best.label === "verified-match" ? 1 : 0;
    counts.unchecked += counts.verified_match - listed;
    counts.verified_match = listed;
  }
  return expired.length + unlisted > 0;
}

/**
 * How many of the verified matches in an answer's counts are not among its rows.
 * @param {Answer} answer
 */
export function onlyCounted(answer) {
  const listed = rowsOf(answer).filter(({ label }) => label === "verified-match");
  return Math.max(0, answer.counts.verified_match - listed.length);
}

/**
 * An answer's candidates, or its groups' best rows.
 * @param {Answer} answer
 */
export function rowsOf({ candidates, groups }) {
  return groups ? /** @type {Candidate[]} */ (groups.map(({ best }) => best)) : candidates;
}

/**
 * @param {Query} query
 * @param {number | null} probability
 */
function isPredicted({ confidence = DEFAULT_CONFIDENCE }, probability) {
  return probability !== null && probability >= confidence && confidence < 1;
}

/**
 * @param {Query} query
 * @param {number} value
 */
function inRange({ sensors, gte = -Infinity, gt = -Infinity, lte = Infinity, lt = Infinity }, value) {
  // An end such as "@warning_m" is no number, so nothing is known to be inside it.
  return !sensors && value >= +gte && value > +gt && value <= +lte && value < +lt;
}
