/** @import { Kind, Query } from "../client/types.js" */
import { byId, element, setText } from "./dom.js";
import { asQuery, pointsIn, pointsLacking } from "./drawing.js";

const FIELDS = ["kind", "gte", "lte", "radius", "mode", "count", "lat", "lon", "minutes", "points"];
const NEEDED = ["kind", "lat", "lon"];
const USUAL_RADIUS = "500";

/** @type {Query["fields"]} */
const SHOWN = [
  "id",
  "name",
  "label",
  "reason",
  "probability",
  "age_s",
  "lat",
  "lon",
  "distance_m",
  "reading",
  "expected",
  "low",
  "high",
];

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
  minutes: "The time must be a whole number of minutes from 0 to 60.",
  points: "Points must be like “51.5,-0.12 51.51,-0.1”: each a latitude up to 90, and then a longitude up to 180.",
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
      if (id === "radius") field("draws").checked = true;
      this.#fitToChoices();
      onChange(id);
    });
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      onChange(form.id);
    });
    byId("minutes").addEventListener("input", () => this.#fitToChoices());
    byId("undo").onclick = () => {
      field("points").value = pointsIn(field("points").value).slice(0, -1).join(" ");
      onChange("undo");
    };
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

  /** Whether a click on the map adds a point to a drawing. */
  get draws() {
    return !byId("drawing").hidden && field("draws").checked;
  }

  /**
   * @param {{lat: number, lon: number}} place
   * @param {boolean} isCentre whether it becomes the centre of a circle, or else the next point of a drawing
   */
  pick(place, isCentre) {
    if (!isCentre) {
      const [points, point] = [field("points").value.trim(), `${place.lat.toFixed(5)},${place.lon.toFixed(5)}`];
      if (points.split(/\s+/).at(-1) !== point) field("points").value = `${points} ${point}`.trim();
      return;
    }
    if (this.area().shape !== "circle") field("radius").value = USUAL_RADIUS;
    this.moveTo(place);
    this.#fitToChoices();
  }

  /** Where to look. The `shape` is "circle", "city", "area" or "route". */
  area() {
    const [lat, lon, radius] = ["lat", "lon", "radius"].map((id) => Number(field(id).value));
    return {
      shape: radius > 0 ? "circle" : field("radius").value,
      lat,
      lon,
      radius,
      points: pointsIn(field("points").value),
    };
  }

  /** How many more points a drawing needs before it can be searched. */
  get pointsLacking() {
    const { shape, points } = this.area();
    return byId("drawing").hidden ? 0 : pointsLacking(shape, points);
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
    // These are the user's own choices, which no address holds or changes.
    const [reads, live] = [field("reads").checked, field("live").checked];
    /** @type {HTMLFormElement} */ (byId("query")).reset();
    [field("reads").checked, field("live").checked] = [reads, live];
    for (const id of FIELDS) field(id).value = saved.get(id) ?? field(id).value;
    this.#fitToChoices();
    // A shape that comes whole is to be looked at.
    field("draws").checked = this.pointsLacking > 0;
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

  get watches() {
    return field("mode").value === "watch";
  }

  get repeats() {
    return this.watches || (field("live").checked && !field("live").disabled);
  }

  /** What must be put right before a search, in words; empty if nothing. It unfolds the field. */
  problem() {
    const wrong = FIELDS.find((id) => !field(id).checkValidity());
    if (wrong) {
      field(wrong).closest("details")?.setAttribute("open", "");
      return ADVICE[wrong];
    }
    const { shape, points } = this.area();
    const isOffEarth = points.some(([lat, lon]) => Math.abs(lat) > 90 || Math.abs(lon) > 180);
    if (isOffEarth && !byId("drawing").hidden) return ADVICE.points;
    const unfit = whyNot(field("mode").value, shape);
    if (unfit) return `${unfit} Choose “Every sensor”, or a circle.`;
    const [gte = -Infinity, lte = Infinity] = ["gte", "lte"].map(optionalNumber);
    return gte > lte ? "Nothing can match, because “At least” is above “At most”." : "";
  }

  /** What is asked, wherever that may be. */
  tileQuery() {
    const lte = optionalNumber("lte");
    const gte = optionalNumber("gte") ?? (lte === undefined ? this.kind.min : undefined);
    return { kind: this.kind.name, gte, lte, ...(this.#minutes > 0 && { in_s: 60 * this.#minutes }) };
  }

  /** @returns {Query} */
  query() {
    const { shape, points, ...circle } = this.area();
    if (shape === "city") return { ...this.tileQuery(), mode: "count", demand: "none" };
    const range = {
      ...this.tileQuery(),
      ...(shape === "circle" ? circle : asQuery(shape, points)),
      ...(!this.verifies && !field("reads").checked && { demand: /** @type {const} */ ("none") }),
      fields: SHOWN,
      rejected: /** @type {const} */ ("count"),
    };
    const [mode, limit] = [field("mode").value, Number(field("count").value)];
    if (this.watches) return range;
    if (mode === "all") return { ...range, limit: 5000 };
    return {
      ...range,
      mode: mode === "any" ? "any" : "top",
      limit,
      ...(this.verifies && { confidence: 1, wait_ms: 3000 }),
    };
  }

  get #minutes() {
    return field("minutes").disabled ? 0 : Number(field("minutes").value);
  }

  #fitToChoices() {
    const { shape } = this.area();
    for (const option of byId("mode").querySelectorAll("option")) option.disabled = whyNot(option.value, shape) !== "";
    byId("drawing").hidden = shape !== "area" && shape !== "route";
    byId("place").hidden = shape !== "circle";
    // Nobody could put right a field that is hidden.
    for (const wrong of FIELDS.map(field).filter((each) => each.matches("#query [hidden] :invalid"))) {
      wrong.value = wrong.defaultValue;
    }
    field("minutes").disabled = this.verifies || this.watches;
    setText("when", this.#minutes > 0 ? `in ${this.#minutes} min` : "now");
    const { family, unit } = this.kind;
    for (const id of ["gte-unit", "lte-unit"]) setText(id, family === "two-state" ? `(1 is ${unit})` : `(${unit})`);
    field("live").disabled = this.verifies || this.watches;
    field("reads").disabled = this.verifies || shape === "city";
    field("count").disabled = field("mode").value === "all" || this.watches;
  }
}

/**
 * Why a choice under “Show” does not go with a shape; empty if it does.
 * @param {string} mode
 * @param {string} shape
 */
function whyNot(mode, shape) {
  if (mode === "watch") return shape === "city" ? "A whole city is too large to watch." : "";
  const hasNearest = shape !== "city" && shape !== "area";
  return mode === "all" || hasNearest ? "" : "Only a circle or a route has nearest sensors.";
}
