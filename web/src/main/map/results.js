/** @import { Answer, Candidate, Kind, Label, Query } from "../client/types.js" */
import { demoteExpired, nowMs } from "../client/index.js";
import { byId, element, setText } from "./dom.js";
import { symbol } from "./symbols.js";
import { LABELS, chance, distance, duration, evidence, number } from "./words.js";

const MOST_LISTED = 40;

/** One answer on show. It goes on ageing: call `expire` before showing it again. */
export class Results {
  #arrivedMs = nowMs();
  #matchesAtFirst;

  /**
   * @param {Kind} kind
   * @param {Query} query
   * @param {Answer} answer
   */
  constructor(kind, query, answer) {
    this.kind = kind;
    this.query = query;
    this.answer = answer;
    this.#matchesAtFirst = matchesIn(answer);
    answer.candidates.sort((a, b) => (a.distance_m ?? 0) - (b.distance_m ?? 0));
  }

  /** Demotes what has run out, and returns how long the rest may be shown as it is. */
  expire() {
    demoteExpired(this.query, this.answer);
    const ends = this.answer.candidates.map((sensor) => sensor.verified_until_ms ?? Infinity);
    return Math.min(...ends) - nowMs();
  }

  /** What makes this answer less than the whole truth, if anything. */
  warning() {
    const { complete, missing, next } = this.answer;
    return [
      !complete && "Incomplete answer: some servers are not answering, so their sensors are unchecked.",
      missing.length > 0 && "Sensors inside the dashed boxes may be missing.",
      next && "There are too many sensors to draw them all. Narrow the area.",
    ]
      .filter(Boolean)
      .join(" ");
  }

  /** @param {Candidate} sensor */
  describe(sensor) {
    const serverUnixMs = Date.parse(this.answer.sent_at) + nowMs() - this.#arrivedMs;
    const likelihood = sensor.label === "verified-match" ? "" : chance(sensor.probability);
    return element(
      "span",
      { className: "sensor" },
      symbol(sensor),
      element("span", {}, element("b", {}, sensor.name || sensor.id), ` · ${distance(sensor.distance_m ?? 0)} `),
      element("span", { className: "chance" }, `${LABELS[sensor.label]} ${likelihood} `),
      element("span", { className: "quiet" }, evidence(sensor, this.kind, serverUnixMs)),
    );
  }

  /** @param {(sensor: Candidate) => void} onSensor */
  render(onSensor) {
    const { counts, candidates, complete, expected_matches } = this.answer;
    const lapsed = this.query.confidence === 1 && matchesIn(this.answer) < this.#matchesAtFirst;
    const matches = lapsed ? this.#matchesAtFirst : matchesIn(this.answer);
    const found = `${number(matches)} ${lapsed ? "matched when read" : matches === 1 ? "match" : "matches"}`;
    const scope = this.query.mode === "top" ? "" : ` among ${number(counts.in_scope)}`;
    const empty = complete && counts.in_scope === 0 && this.query.mode !== "top";
    setText("headline", empty ? "No such sensors here" : found + scope + (complete ? "" : ", incomplete"));
    const age = duration(nowMs() - this.#arrivedMs);
    setText(
      "summary",
      `${lapsed ? "Search again to verify" : `About ${number(expected_matches)} likely to match`} · ${age} ago`,
    );
    const unlisted = candidates.length - MOST_LISTED;
    setText("more", unlisted > 0 ? `${number(unlisted)} more are on the map.` : "");
    byId("legend").replaceChildren(
      legendEntry("verified-match", counts.verified_match),
      legendEntry("predicted-match", counts.predicted_match),
      legendEntry("unchecked", counts.unchecked),
      element("li", {}, `${number(counts.rejected)} unlikely`),
    );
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
