/** @import { Kind, Query } from "../client/types.js" */
import { byId, element, setText } from "./dom.js";

const FIELDS = ["kind", "gte", "lte", "radius", "mode", "count", "lat", "lon"];
const NEEDED = ["kind", "lat", "lon"];

/** @type {Query["fields"]} */
const SHOWN = ["id", "name", "label", "reason", "probability", "age_s", "lat", "lon", "distance_m", "reading"];

/** @type {Record<string, {gte?: number, lte?: number}>} A first question for each built-in kind. */
const USUAL_RANGE = {
  "parking-bay": { gte: 1 },
  "bike-dock": { gte: 5 },
  "air-monitor": { lte: 12 },
  "river-gauge": { gte: 1 },
};

/** @type {Record<string, string>} */
const ADVICE = {
  gte: "“At least” must be a number.",
  lte: "“At most” must be a number.",
  count: "“How many” must be a whole number from 1 to 100.",
  lat: "The latitude must be a number from -90 to 90.",
  lon: "The longitude must be a number from -180 to 180.",
  kind: "This cluster has no such kind of sensor. Choose one.",
  radius: "Choose how far to look.",
  mode: "Choose what to show.",
};

/** @param {string} id */
const field = (id) => /** @type {HTMLInputElement} */ (byId(id));

/** @param {string} id */
const optionalNumber = (id) => (field(id).value === "" ? undefined : Number(field(id).value));

/** The search form. */
export class QueryForm {
  #kinds;

  /**
   * @param {Kind[]} kinds at least one
   * @param {(changed: string) => void} onChange is given the id of the field, or of the form if it was submitted
   */
  constructor(kinds, onChange) {
    this.#kinds = kinds;
    const options = kinds.map(({ name }) => element("option", { value: name }, name));
    byId("kind").replaceChildren(...options);
    const form = byId("query");
    form.addEventListener("change", ({ target }) => {
      const { id } = /** @type {HTMLElement} */ (target);
      if (id === "kind") this.choose(this.kind);
      this.#fitToChoices();
      onChange(id);
    });
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      onChange(form.id);
    });
  }

  get kind() {
    return this.#kinds.find(({ name }) => name === field("kind").value) ?? this.#kinds[0];
  }

  /** @param {Kind} kind whose usual range replaces the last, which means nothing for it */
  choose({ name, min }) {
    const { gte = "", lte = "" } = Object.hasOwn(USUAL_RANGE, name) ? USUAL_RANGE[name] : { gte: min };
    field("kind").value = name;
    field("gte").value = String(gte);
    field("lte").value = String(lte);
    this.#fitToChoices();
  }

  /** @param {{lat: number, lon: number}} place */
  moveTo({ lat, lon }) {
    field("lat").value = lat.toFixed(5);
    field("lon").value = lon.toFixed(5);
  }

  /** The text of each field, which `restore` takes back. */
  save() {
    return Object.fromEntries(FIELDS.map((id) => [id, field(id).value]));
  }

  /**
   * Fills in the form, and says in words what it could not take as it is; empty if nothing.
   * @param {URLSearchParams} saved
   */
  restore(saved) {
    /** @type {HTMLFormElement} */ (byId("query")).reset();
    for (const id of FIELDS) field(id).value = saved.get(id) ?? field(id).value;
    this.#fitToChoices();
    for (const [name, value] of saved) {
      if (!FIELDS.includes(name)) return `The link has “${name}”, which is none of ${FIELDS.join(", ")}.`;
      if (saved.getAll(name).length > 1) return `The link has “${name}” more than once.`;
      if (value === "" || field(name).value !== value || !field(name).checkValidity()) {
        return `The link has “${name}=${value}”. ${ADVICE[name]}`;
      }
    }
    const lacking = NEEDED.find((name) => !saved.has(name));
    return lacking ? `The link has no “${lacking}”.` : "";
  }

  /** Verifying spends the sensors' budgets, so it is done only when asked. */
  get verifies() {
    return field("mode").value === "verified";
  }

  get repeats() {
    return field("live").checked && !this.verifies;
  }

  /** What must be put right before a search, in words; empty if nothing. It unfolds the field. */
  problem() {
    const wrong = FIELDS.find((id) => !field(id).checkValidity());
    if (wrong) {
      field(wrong).closest("details")?.setAttribute("open", "");
      return ADVICE[wrong];
    }
    const [gte = -Infinity, lte = Infinity] = ["gte", "lte"].map(optionalNumber);
    return gte > lte ? "Nothing can match, because “At least” is above “At most”." : "";
  }

  /** @returns {Query & {lat: number, lon: number, radius: number}} */
  query() {
    const lte = optionalNumber("lte");
    const gte = optionalNumber("gte") ?? (lte === undefined ? this.kind.min : undefined);
    const [lat, lon, radius, limit] = ["lat", "lon", "radius", "count"].map((id) => Number(field(id).value));
    const range = {
      kind: this.kind.name,
      lat,
      lon,
      radius,
      gte,
      lte,
      fields: SHOWN,
      rejected: /** @type {const} */ ("count"),
    };
    if (field("mode").value === "all") return { ...range, limit: 5000 };
    return { ...range, mode: "top", limit, ...(this.verifies && { confidence: 1, wait_ms: 3000 }) };
  }

  #fitToChoices() {
    const { family, unit } = this.kind;
    for (const id of ["gte-unit", "lte-unit"]) setText(id, family === "two-state" ? `(1 is ${unit})` : `(${unit})`);
    field("live").disabled = this.verifies;
    field("count").disabled = field("mode").value === "all";
  }
}
