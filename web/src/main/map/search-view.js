/** @import { HarbingerClient } from "../client/index.js" */
/** @import { Candidate, Kind } from "../client/types.js" */
import { byId, setText } from "./dom.js";
import { QueryForm } from "./query-form.js";
import { Results, clearResults } from "./results.js";
import { SensorMap } from "./sensor-map.js";
import { messageOf } from "./words.js";

const REPEAT_MS = 5000;
const TICK_MS = 1000;

/** Joins the form, the map and the list. It searches only while it can be seen, since searches draw contacts. */
export class SearchView {
  #client;
  #form;
  #map;
  #searching = new AbortController();
  /** @type {Results | undefined} */
  #results;
  #selectedId = "";
  #repeatTimer = 0;
  #tickTimer = 0;

  /**
   * @param {HarbingerClient} client
   * @param {Kind[]} kinds
   */
  constructor(client, kinds) {
    this.#client = client;
    this.#form = new QueryForm(kinds, (changed) => this.#ask(["radius", "lat", "lon"].includes(changed)));
    this.#map = new SensorMap(
      byId("map"),
      (sensor) => this.#select(sensor),
      ({ lat, lng }) => {
        this.#form.moveTo({ lat, lon: lng });
        this.#ask(false);
      },
    );
    document.addEventListener("visibilitychange", () => this.#render());
  }

  /**
   * Opens on the first of these kinds that has sensors, at a sensor in the midst of a sample.
   * @param {Kind[]} kinds
   */
  async open(kinds) {
    for (const kind of kinds) {
      const sample = { kind: kind.name, gte: kind.min, limit: 1000, wait_ms: 0, reject_below: 0 };
      const { candidates } = await this.#client.search(sample);
      this.#form.choose(kind);
      if (candidates.length > 0) {
        this.#form.moveTo(midstOf(candidates));
        break;
      }
    }
    this.#ask(true);
  }

  /** @param {boolean} fit whether to bring the whole area into view */
  #ask(fit) {
    const query = this.#form.query();
    this.#map.showArea(query);
    if (fit) this.#map.fitArea();
    void this.#search(this.#form.kind, query);
  }

  /**
   * @param {Kind} kind
   * @param {ReturnType<QueryForm["query"]>} query
   */
  async #search(kind, query) {
    clearTimeout(this.#repeatTimer);
    this.#searching.abort();
    const { signal } = (this.#searching = new AbortController());
    byId("results").ariaBusy = "true";
    try {
      this.#results = new Results(kind, query, await this.#client.search(query, { signal }));
      setText("warning", this.#results.warning());
    } catch (error) {
      if (signal.aborted) return;
      this.#results = undefined;
      setText("warning", `The search failed: ${messageOf(error)}`);
    }
    byId("results").ariaBusy = "false";
    this.#render();
    this.#repeatLater(() => void this.#search(kind, query));
  }

  /** @param {() => void} search */
  #repeatLater(search) {
    if (!this.#form.repeats) return;
    const due = () => (document.hidden || byId("search").hidden ? this.#repeatLater(search) : search());
    this.#repeatTimer = window.setTimeout(due, REPEAT_MS);
  }

  /** Runs each second for the ages, and at the moment that a verification runs out. */
  #render() {
    clearTimeout(this.#tickTimer);
    const results = this.#results;
    if (!results) {
      clearResults();
      this.#map.showSensors([], []);
      this.#map.closePopup();
      return;
    }
    this.#tickTimer = window.setTimeout(() => this.#render(), Math.min(TICK_MS, results.expire()));
    const { candidates, missing } = results.answer;
    results.render((sensor) => this.#select(sensor));
    this.#map.showSensors(candidates, missing);
    const selected = candidates.find(({ id }) => id === this.#selectedId);
    if (selected) this.#map.setPopup(selected, results.describe(selected));
    else this.#map.closePopup();
  }

  /** @param {Candidate} sensor */
  #select(sensor) {
    this.#selectedId = sensor.id;
    this.#render();
    this.#map.openPopup(sensor);
    byId("map").scrollIntoView({ block: "nearest" });
  }
}

/** @param {Candidate[]} sensors */
function midstOf(sensors) {
  const byLat = sensors.toSorted((a, b) => a.lat - b.lat);
  const band = byLat.slice(Math.floor(byLat.length * 0.45), Math.ceil(byLat.length * 0.55));
  return band.sort((a, b) => a.lon - b.lon)[band.length >> 1];
}
