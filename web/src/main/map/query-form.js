/** @import { Kind, Query } from "../client/types.js" */
import { byId, element } from "./dom.js";

/** @type {Record<string, Partial<Query>>} */
const MODES = {
  all: { limit: 5000 },
  nearest: { mode: "top" },
  verified: { mode: "top", confidence: 1, wait_ms: 3000 },
};

/** @type {Record<string, number>} A first question for each built-in kind. */
const USUAL_AT_LEAST = { "parking-bay": 1, "bike-dock": 5, "air-monitor": 10, "river-gauge": 1 };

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
    const options = kinds.map(({ name, unit }) => element("option", { value: name }, `${name} (${unit})`));
    byId("kind").replaceChildren(...options);
    const form = /** @type {HTMLFormElement} */ (byId("query"));
    form.addEventListener("change", ({ target }) => {
      const { id } = /** @type {HTMLElement} */ (target);
      if (id === "kind") this.choose(this.kind);
      field("live").disabled = field("mode").value === "verified";
      if (form.checkValidity()) onChange(id);
    });
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      onChange(form.id);
    });
    // A browser cannot point at a wrong field that is folded away.
    byId("place").addEventListener("invalid", () => byId("place").setAttribute("open", ""), { capture: true });
  }

  get kind() {
    return this.#kinds.find(({ name }) => name === field("kind").value) ?? this.#kinds[0];
  }

  /** @param {Kind} kind whose usual range replaces the last, which means nothing for it */
  choose({ name, min }) {
    field("kind").value = name;
    field("gte").value = String(Object.hasOwn(USUAL_AT_LEAST, name) ? USUAL_AT_LEAST[name] : min);
    field("lte").value = "";
  }

  /** @param {{lat: number, lon: number}} place */
  moveTo({ lat, lon }) {
    field("lat").value = lat.toFixed(5);
    field("lon").value = lon.toFixed(5);
  }

  /** Verifying spends the sensors' budgets, so it is done only when asked. */
  get repeats() {
    return field("live").checked && !field("live").disabled;
  }

  query() {
    const lte = optionalNumber("lte");
    const gte = optionalNumber("gte") ?? (lte === undefined ? this.kind.min : undefined);
    const [lat, lon, radius] = ["lat", "lon", "radius"].map((id) => Number(field(id).value));
    return { ...MODES[field("mode").value], kind: this.kind.name, lat, lon, radius, gte, lte };
  }
}
