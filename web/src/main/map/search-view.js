/** @import { Connection } from "./connection.js" */
/** @import { Candidate, Kind } from "../client/types.js" */
import { nowMs } from "../client/index.js";
import { questionInAddress, remember } from "./address.js";
import { byId, element, setText } from "./dom.js";
import { QueryForm } from "./query-form.js";
import { msUntilReadable, sampleOf, whyRefused } from "./requests.js";
import { Results, clearResults } from "./results.js";
import { SensorMap } from "./sensor-map.js";
import { extentOf } from "./shading.js";
import { watchedAnswers } from "./watched.js";

const FIRST_KIND = "bike-dock";
const REPEAT_MS = 5000;
const TICK_MS = 1000;

/** Joins the form, the map and the list. It searches only while it can be seen, since searches draw contacts. */
export class SearchView {
  #connection;
  #kinds;
  #form;
  #map;
  #searching = new AbortController();
  /** @type {Results | undefined} */
  #results;
  #question = "";
  #entered = "";
  #selectedId = "";
  /** @type {{lat: number, lon: number} | undefined} Where the shading was clicked. */
  #spot;
  #fitsCity = false;
  #repeatTimer = 0;
  #tickTimer = 0;

  /**
   * @param {Connection} connection
   * @param {Kind[]} kinds
   */
  constructor(connection, kinds) {
    this.#connection = connection;
    this.#kinds = kinds;
    this.#form = new QueryForm(kinds, (changed) =>
      this.#ask(["radius", "lat", "lon", "mode"].includes(changed), changed === "query"),
    );
    this.#map = new SensorMap(
      byId("map"),
      (sensor) => this.#select(sensor),
      ({ lat, lng }, isCentre) => {
        const { shape } = this.#form.area();
        // A finished drawing gives way to a circle only when that is asked for.
        if (!isCentre && !this.#form.draws && (shape === "area" || shape === "route")) return;
        this.#form.pick({ lat, lon: lng }, isCentre ?? !this.#form.draws);
        this.#ask(shape !== this.#form.area().shape);
      },
      () => (this.#form.draws ? "always" : this.#form.area().shape === "circle" ? "beside-sensors" : "never"),
      (place) => (place ? this.#selectSpot({ lat: place.lat, lon: place.lng }) : this.#render()),
    );
    document.addEventListener("visibilitychange", () => this.#render());
    addEventListener("hashchange", () => questionInAddress().size > 0 && this.#restore());
    // A number counts only once it is entered, and until then the answer is to another question.
    byId("query").addEventListener("input", ({ target }) => {
      if (/** @type {HTMLInputElement} */ (target).type !== "number") return;
      // Typing the same number again makes no "change" event.
      if (JSON.stringify(this.#form.save()) === this.#entered) this.#ask(false);
      else this.#stop("Press Search", "");
    });
  }

  /** Opens on the question in the address, or else in the midst of the first kind that has sensors. */
  async open() {
    if (questionInAddress().size > 0) return this.#restore();
    if (new URLSearchParams(location.search).has("kind")) {
      return this.#stop("No answer", "The link has its search after “?”. It belongs after “#”.");
    }
    for (const kind of this.#kinds.toSorted((a, b) => Number(b.name === FIRST_KIND) - Number(a.name === FIRST_KIND))) {
      const candidates = await this.#connection.call((client) => sampleOf(client, kind));
      this.#form.choose(kind);
      if (candidates.length > 0) {
        this.#form.moveTo(midstOf(candidates));
        break;
      }
    }
    remember(this.#form.save(), "replace");
    this.#ask(true);
  }

  /** Shows the question in the address. Arriving at one is no request to read sensors. */
  #restore() {
    const problem = this.#form.restore(questionInAddress());
    if (problem) return this.#stop("No answer", problem);
    remember(this.#form.save(), "replace");
    this.#ask(true);
  }

  /**
   * @param {boolean} fit whether to bring the whole area into view
   * @param {boolean} isPressed whether Search was pressed. Nothing else starts a search that verifies.
   */
  #ask(fit, isPressed = false) {
    this.#cancel();
    const problem = this.#form.problem();
    if (problem) return this.#withdraw("No answer", problem);
    remember(this.#form.save(), "push");
    this.#entered = JSON.stringify(this.#form.save());
    this.#map.showArea(this.#form.area());
    const isCity = this.#form.area().shape === "city";
    this.#fitsCity = fit && isCity;
    if (fit && !isCity) this.#map.fitArea();
    if (this.#form.pointsLacking > 0)
      return this.#withdraw(`Add points on the map: at least ${this.#form.pointsLacking} more`, "");
    const query = this.#form.query();
    if (this.#form.verifies && !isPressed) return this.#withdraw("Press Search to read these sensors", "");
    if (JSON.stringify(query) !== this.#question) this.#withdraw("Searching…", "");
    this.#question = JSON.stringify(query);
    void (this.#form.watches ? this.#watch(this.#form.kind, query) : this.#search(this.#form.kind, query));
  }

  #cancel() {
    clearTimeout(this.#repeatTimer);
    this.#searching.abort();
    this.#searching = new AbortController();
  }

  /**
   * @param {string} headline
   * @param {string} warning
   */
  #stop(headline, warning) {
    this.#cancel();
    this.#withdraw(headline, warning);
  }

  /**
   * Takes down an answer that is not one to the question in the form.
   * @param {string} headline
   * @param {string} warning
   */
  #withdraw(headline, warning) {
    this.#results = undefined;
    this.#question = "";
    clearResults(headline);
    setText("warning", warning);
    byId("results").ariaBusy = "false";
    this.#spot = undefined;
    this.#map.shading.clear();
    this.#map.showSensors([], []);
    this.#map.closePopup();
  }

  /**
   * @param {Kind} kind
   * @param {ReturnType<QueryForm["query"]>} query
   */
  async #search(kind, query) {
    const { signal } = this.#searching;
    byId("results").ariaBusy = "true";
    const tileQuery = this.#form.tileQuery();
    /** @type {import("./shading.js").Source} */
    const tiles = (place, signal) => this.#connection.call((client) => client.tile(place, tileQuery, { signal }));
    try {
      const { askedMs, answer } = await this.#connection.call(
        async (client) => ({
          askedMs: nowMs(),
          answer: await client.search(query, { signal }),
        }),
        () => this.#withdraw("No answer", ""),
      );
      const city = this.#fitsCity ? await extentOf(tiles, signal) : undefined;
      signal.throwIfAborted();
      this.#fitsCity &&= !city;
      if (city) this.#map.fitCity(city);
      if (!this.#results && (query.mode === "top" || query.mode === "any") && !this.#form.draws)
        this.#map.fitSensors(answer.candidates);
      const results = new Results(kind, query, answer, askedMs);
      const shaded = results.isShaded ? this.#map.shading.refresh(tiles) : this.#map.shading.clear();
      this.#show(results);
      await shaded;
      signal.throwIfAborted();
    } catch (error) {
      if (signal.aborted) return;
      this.#withdraw("No answer", `The search failed: ${whyRefused(error)}`);
    }
    this.#repeatLater(() => void this.#search(kind, query));
  }

  /**
   * @param {Kind} kind
   * @param {ReturnType<QueryForm["query"]>} query
   */
  async #watch(kind, query) {
    const { signal } = this.#searching;
    try {
      await this.#connection.call(
        async (client) => {
          for await (const answer of watchedAnswers(client, query, signal)) {
            if (signal.aborted) return;
            if (isOutOfSight()) return this.#withdraw("Searching…", "");
            this.#show(new Results(kind, query, answer, nowMs(), { isWatched: true }));
          }
        },
        () => this.#withdraw("No answer", ""),
      );
    } catch (error) {
      if (!signal.aborted) this.#withdraw("No answer", `The watch failed: ${whyRefused(error)}`);
    }
    if (!signal.aborted) this.#repeatLater(() => void this.#watch(kind, query));
  }

  /** @param {Results} results */
  #show(results) {
    this.#results = results;
    byId("results").ariaBusy = "false";
    this.#render();
    if (this.#form.verifies) void this.#sayWhenToRetry(results);
  }

  /** @param {Results} results */
  async #sayWhenToRetry(results) {
    const waitMs = await this.#connection.call((client) => msUntilReadable(client, results.answer));
    results.readableMs = nowMs() + waitMs;
  }

  /** @param {() => void} again */
  #repeatLater(again) {
    if (!this.#form.repeats) return;
    const due = () => (isOutOfSight() ? this.#repeatLater(again) : again());
    this.#repeatTimer = window.setTimeout(due, REPEAT_MS);
  }

  /** Runs each second for the ages, and at the moment that a verification runs out. */
  #render() {
    clearTimeout(this.#tickTimer);
    const results = this.#results;
    if (!results) return;
    this.#tickTimer = window.setTimeout(() => this.#render(), Math.min(TICK_MS, results.expire()));
    const { candidates, missing } = results.answer;
    const { failure, oldestMs } = this.#map.shading;
    results.render((sensor) => this.#select(sensor), oldestMs);
    setText("warning", `${results.warning()} ${failure && `The red squares cannot be shaded: ${failure}.`}`.trim());
    this.#map.showSensors(results.isShaded ? [] : candidates, missing);
    const selected = candidates.find(({ id }) => id === this.#selectedId);
    const shade = this.#spot && this.#map.describeShading(this.#spot);
    if (selected) this.#map.setPopup(selected, results.describe(selected));
    else if (this.#spot && shade) this.#map.setPopup(this.#spot, element("span", {}, shade));
    else this.#map.closePopup();
  }

  /** @param {{lat: number, lon: number}} spot */
  #selectSpot(spot) {
    [this.#selectedId, this.#spot] = ["", spot];
    this.#render();
    if (this.#map.describeShading(spot)) this.#map.openPopup(spot);
  }

  /** @param {Candidate} sensor */
  #select(sensor) {
    [this.#selectedId, this.#spot] = [sensor.id, undefined];
    this.#render();
    this.#map.openPopup(sensor);
    byId("map").scrollIntoView({ block: "nearest" });
  }
}

function isOutOfSight() {
  return document.hidden || byId("search").hidden;
}

/** @param {Candidate[]} sensors */
function midstOf(sensors) {
  const byLat = sensors.toSorted((a, b) => a.lat - b.lat);
  const band = byLat.slice(Math.floor(byLat.length * 0.45), Math.ceil(byLat.length * 0.55));
  return band.sort((a, b) => a.lon - b.lon)[band.length >> 1];
}
