/** @import { Answer, Candidate, Kind, Label, Query } from "../client/types.js" */
/** @import { Row } from "./watched.js" */
import { demoteExpired, nowMs } from "../client/index.js";
import { byId, element, setText } from "./dom.js";
import { shadingLegend } from "./shading.js";
import { symbol } from "./symbols.js";
import { LABELS, VERIFIED_MS, chance, distance, duration, evidence, expectation, number } from "./words.js";

const MOST_LISTED = 40;

/** One answer on show. It goes on ageing: call `expire` before showing it again. */
export class Results {
  #askedMs;
  /** When a sensor whose budget is spent can be read again, on the clock of `nowMs`. */
  readableMs = 0;

  /**
   * @param {Kind} kind
   * @param {Query} query
   * @param {Answer} answer
   * @param {number} askedMs when its request left. Ages count from then, since the reply may have been long on its way.
   */
  constructor(kind, query, answer, askedMs, { isWatched = false } = {}) {
    this.isWatched = isWatched;
    this.#askedMs = askedMs;
    this.kind = kind;
    this.query = query;
    this.answer = answer;
    answer.candidates.sort(
      (a, b) => (metersTo(a) ?? 0) - (metersTo(b) ?? 0) || (b.probability ?? 0) - (a.probability ?? 0),
    );
  }

  /** Whether there are too many sensors to draw each, so that the map is shaded instead. */
  get isShaded() {
    return this.query.mode === "count" || Boolean(this.answer.next);
  }

  /** Demotes what has run out, and returns how long the rest may be shown as it is. */
  expire() {
    demoteExpired(this.query, this.answer);
    const ends = this.answer.candidates.flatMap((sensor) => sensor.verified_until_ms ?? []);
    return Math.min(...ends, this.answer.counted_until_ms ?? Infinity) - nowMs();
  }

  /** What makes this answer less than the whole truth, if anything. */
  warning() {
    const { complete, missing } = this.answer;
    return [
      !complete && "Incomplete answer: some servers are not answering, so their sensors are unchecked.",
      missing.length > 0 && "Sensors inside the dashed boxes may be missing.",
    ]
      .filter(Boolean)
      .join(" ");
  }

  /** @param {Row} sensor */
  describe(sensor) {
    const sentUnixMs = Date.parse(this.answer.sent_at);
    const context = {
      sentUnixMs,
      sinceMs: nowMs() - this.#askedMs,
      lapsed: this.#wasVerified(sensor),
      reads: this.query.demand !== "none",
    };
    const likelihood = sensor.label === "verified-match" ? "" : chance(sensor.probability);
    const meters = metersTo(sensor);
    const forecast = sensor.label === "verified-match" ? "" : expectation(sensor, this.kind);
    const along = sensor.distance_m === undefined ? " along the route" : "";
    return element(
      "span",
      { className: "sensor" },
      symbol(sensor),
      element(
        "span",
        {},
        element("b", {}, sensor.name || sensor.id),
        meters === undefined ? " " : ` · ${distance(meters)}${along} `,
      ),
      element("span", { className: "chance" }, `${LABELS[sensor.label]} ${likelihood} `),
      element("span", { className: "quiet" }, this.#timeOf(sensor) + forecast + evidence(sensor, this.kind, context)),
    );
  }

  /** @param {Row} sensor has a chance and an estimate, which may be for another time than now */
  #timeOf({ heardMs, probability }) {
    if (probability === null) return "";
    if (heardMs !== undefined) return `As of ${duration(nowMs() - heardMs)} ago: `;
    return this.#laterTime && `At ${this.#laterTime}: `;
  }

  /** The time of day that the search asks about; empty if that is now. */
  get #laterTime() {
    if (!this.query.in_s) return "";
    return new Date(this.answer.forecast_for ?? "").toLocaleTimeString([], { timeStyle: "short" });
  }

  /** @param {Candidate} sensor */
  #wasVerified({ label, reason, reading }) {
    const { gte = -Infinity, lte = Infinity } = this.query;
    if (label !== "unchecked" || reason !== "not-waited" || !reading) return label === "verified-match";
    const fresh = Date.parse(this.answer.sent_at) - Date.parse(reading.taken_at) <= VERIFIED_MS;
    return fresh && reading.value >= +gte && reading.value <= +lte;
  }

  /**
   * @param {(sensor: Candidate) => void} onSensor
   * @param {number} shadedMs when the oldest shading on the map was asked for. The age that it states covers that too.
   */
  render(onSensor, shadedMs = Infinity) {
    const { counts, candidates, complete, expected_matches } = this.answer;
    const verifying = this.query.confidence === 1;
    const read = candidates.filter((sensor) => this.#wasVerified(sensor)).length;
    const lapsed = verifying && matchesIn(this.answer) < read;
    const matches = lapsed ? read : matchesIn(this.answer);
    const unread = verifying ? candidates.length - matches : 0;
    const none = verifying ? "None could be verified" : `${number(counts.unchecked)} unchecked`;
    const found =
      matches === 0 && counts.unchecked > 0
        ? none
        : `${number(matches)} ${lapsed ? "matched when read" : matches === 1 ? "match" : "matches"}`;
    const isRanked = this.query.mode === "top" || this.query.mode === "any";
    const scope = isRanked ? "" : ` among ${number(counts.in_scope)}`;
    const empty = complete && counts.in_scope === 0 && !isRanked;
    const later = this.#laterTime && ` at ${this.#laterTime}`;
    setText("headline", empty ? "No such sensors here" : found + scope + later + (complete ? "" : ", incomplete"));
    // A watch keeps its labels current, but not the chances whose sum this is.
    const likely = this.isWatched ? "Last update" : `About ${number(expected_matches)} likely to match${later}`;
    const summary = [
      lapsed ? "Search again to verify" : likely,
      unread > 0 && `${number(unread)} not verified`,
      this.readableMs > nowMs() && `try again in about ${duration(this.readableMs - nowMs() + 999)}`,
      `${duration(nowMs() - Math.min(this.#askedMs, shadedMs))} ago`,
    ];
    setText("summary", summary.filter(Boolean).join(" · "));
    const unlisted = candidates.length - MOST_LISTED;
    const drawn = unlisted > 0 ? `${number(unlisted)} more are on the map.` : "";
    setText("more", this.isShaded ? "The map is shaded by the chance of a match. Zoom in to see each sensor." : drawn);
    const labels = [
      legendEntry("verified-match", counts.verified_match),
      legendEntry("predicted-match", counts.predicted_match),
      legendEntry("unchecked", counts.unchecked),
      element("li", {}, `${number(counts.rejected)} unlikely`),
    ];
    byId("legend").replaceChildren(...(this.isShaded ? shadingLegend() : labels));
    byId("sensors").ariaLabel = `Sensors, ${orderOf(candidates[0])}`;
    this.#renderList(candidates.slice(0, MOST_LISTED), onSensor);
  }

  /**
   * Each sensor keeps its button, and the focused one never leaves the page, so the keyboard's focus stays on it.
   * @param {Candidate[]} sensors
   * @param {(sensor: Candidate) => void} onSensor
   */
  #renderList(sensors, onSensor) {
    const list = byId("sensors");
    const old = new Map([...list.querySelectorAll("button")].map((button) => [button.value, button]));
    const items = sensors.map((sensor) => {
      const button = old.get(sensor.id) ?? element("button", { value: sensor.id });
      button.replaceChildren(this.describe(sensor));
      button.onclick = () => onSensor(sensor);
      return button.parentElement ?? element("li", {}, button);
    });
    const focused = items.find((item) => item.contains(document.activeElement));
    if (focused) {
      for (const item of [...list.children]) if (item !== focused) item.remove();
      focused.before(...items.slice(0, items.indexOf(focused)));
      focused.after(...items.slice(items.indexOf(focused) + 1));
    } else if (items.length !== list.children.length || items.some((item, index) => item !== list.children[index])) {
      // Focus whose sensor has left the answer goes to the list, not to another sensor.
      if (list.contains(document.activeElement)) list.focus({ preventScroll: true });
      list.replaceChildren(...items);
    }
  }
}

/** @param {Candidate} sensor has a distance only in a circle, or along a route */
function metersTo({ distance_m, along_m }) {
  return distance_m ?? along_m;
}

/** @param {Partial<Candidate>} first */
function orderOf({ distance_m, along_m } = {}) {
  if (distance_m !== undefined) return "nearest first";
  return along_m === undefined ? "likeliest first" : "in order along the route";
}

/** @param {Answer} answer */
function matchesIn({ counts }) {
  return counts.verified_match + counts.predicted_match;
}

/**
 * Empties the panel, for when there is no answer to the question in the form.
 * @param {string} headline
 */
export function clearResults(headline) {
  setText("headline", headline);
  for (const id of ["summary", "more", "sensors", "legend"]) byId(id).replaceChildren();
}

/**
 * @param {Label} label
 * @param {number} count
 */
function legendEntry(label, count) {
  return element("li", {}, symbol({ label, probability: 0.6 }), `${number(count)} ${LABELS[label].toLowerCase()}`);
}
