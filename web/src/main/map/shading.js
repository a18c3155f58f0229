/** @import { Feature } from "./vector-tile.js" */
import { element } from "./dom.js";
import { chance, messageOf, number } from "./words.js";
import { layersIn } from "./vector-tile.js";

/** @typedef {[z: number, x: number, y: number]} Place */
/** @typedef {(place: Place, signal: AbortSignal) => Promise<Uint8Array>} Source */
/** @typedef {{place: Place, cells: Feature[], sensors: Feature[], picture?: HTMLCanvasElement, failure?: string}} Tile */

const CELLS_A_SIDE = 32;
const REQUESTS_AT_ONCE = 4;
const REACH_PIXELS = 10;

/** More sensors than this in view are left in their cells. */
const MOST_DOTS = 4000;

/** From no chance to certainty. It also grows darker, for those who see no colour. */
const RAMP = [
  [250, 214, 150],
  [150, 200, 140],
  [50, 150, 165],
  [20, 45, 130],
];
const UNKNOWN = "#9aa3a8";

/** Shades the part of the map that is in view by the chance of a match, from vector tiles. Those read no sensor. */
export class Shading {
  #map;
  #onChange;
  /** @type {Source | undefined} */
  #source;
  /** @type {Map<string, Tile>} */
  #tiles = new Map();
  /** @type {Set<string>} Those that are due to be fetched again. */
  #old = new Set();
  #loading = new AbortController();

  /**
   * @param {L.Map} map
   * @param {() => void} onChange
   */
  constructor(map, onChange) {
    this.#map = map;
    this.#onChange = onChange;
    map.on("moveend", () => void this.#load());
  }

  get isOn() {
    return this.#source !== undefined;
  }

  /** Why a part of the view is not shaded; empty if all is. */
  get failure() {
    return [...this.#tiles.values()].find((tile) => tile.failure)?.failure ?? "";
  }

  /**
   * Fetches all that is in view, and shows the old tiles until their new ones come. Call `clear` first for another question.
   * @param {Source} source
   */
  refresh(source) {
    this.#source = source;
    this.#old = new Set(this.#tiles.keys());
    return this.#load();
  }

  clear() {
    this.#loading.abort();
    this.#source = undefined;
    this.#tiles.clear();
  }

  async #load() {
    this.#loading.abort();
    const { signal } = (this.#loading = new AbortController());
    const source = this.#source;
    if (!source) return;
    const inView = this.#placesInView();
    const due = inView.filter((place) => !this.#tiles.has(`${place}`) || this.#old.has(`${place}`));
    const fetchNext = async () => {
      for (let place; (place = due.shift());) {
        const tile = await tileAt(place, source, signal);
        if (signal.aborted) return;
        this.#old.delete(`${place}`);
        this.#tiles.delete(`${place}`); // The newest is drawn last.
        this.#tiles.set(`${place}`, tile);
        this.#onChange();
      }
    };
    await Promise.all(Array.from({ length: REQUESTS_AT_ONCE }, fetchNext));
    if (signal.aborted) return;
    const wanted = new Set(inView.map(String));
    for (const key of this.#tiles.keys()) if (!wanted.has(key)) this.#tiles.delete(key);
    this.#onChange();
  }

  /** @returns {Place[]} with an `x` that goes on past the antimeridian */
  #placesInView() {
    const zoom = Math.round(this.#map.getZoom());
    const bounds = this.#map.getBounds();
    const [from, to] = [bounds.getNorthWest(), bounds.getSouthEast()].map((corner) =>
      this.#map.project(corner, zoom).divideBy(256).floor(),
    );
    return placesBetween(zoom, [from.x, Math.max(0, from.y), to.x, Math.min(2 ** zoom - 1, to.y)]);
  }

  /** @param {Place} place */
  #squareOf([zoom, x, y]) {
    const side = 256 * 2 ** (this.#map.getZoom() - zoom);
    const corner = this.#map.layerPointToContainerPoint(
      L.point(x * side, y * side).subtract(this.#map.getPixelOrigin()),
    );
    return { left: corner.x, top: corner.y, side };
  }

  /** Dots beside cells would look like a change in the city, so it is all of one or the other. */
  get #showsSensors() {
    const tiles = [...this.#tiles.values()];
    const isListed = tiles.every(({ cells, sensors }) => cells.length === 0 || sensors.length > 0);
    return isListed && tiles.reduce((sum, { sensors }) => sum + sensors.length, 0) <= MOST_DOTS;
  }

  /** @param {CanvasRenderingContext2D} pen */
  draw(pen) {
    const showsSensors = this.#showsSensors;
    pen.imageSmoothingEnabled = false;
    for (const { place, sensors, picture, failure } of this.#tiles.values()) {
      const { left, top, side } = this.#squareOf(place);
      if (failure) {
        pen.fillStyle = "#b4231822";
        pen.fillRect(left, top, side, side);
      } else if (showsSensors) {
        for (const { x, y, properties } of sensors)
          drawDot(pen, left + x * side, top + y * side, properties.probability);
      } else if (picture) {
        pen.drawImage(picture, Math.round(left), Math.round(top), Math.ceil(side), Math.ceil(side));
      }
    }
  }

  /**
   * The sensor or the cell at a point, in words; empty if there is none.
   * @param {L.Point} point
   */
  describe(point) {
    const showsSensors = this.#showsSensors;
    const found = [...this.#tiles.values()].flatMap(({ place, cells, sensors }) => {
      const { left, top, side } = this.#squareOf(place);
      const half = showsSensors ? 0 : side / CELLS_A_SIDE / 2;
      return (showsSensors ? sensors : cells)
        .map(({ x, y, properties }) => ({
          properties,
          pixels: point.distanceTo([left + x * side + half, top + y * side + half]),
        }))
        .filter(({ pixels }) => pixels <= REACH_PIXELS);
    });
    if (found.length === 0) return "";
    const { id, probability, in_scope, expected_matches, unchecked } = found.sort((a, b) => a.pixels - b.pixels)[0]
      .properties;
    if (showsSensors)
      return `${id}: ${probability === undefined ? "no forecast yet" : `${chance(probability)} likely to match`}`;
    const likely =
      probability === undefined ? "No forecast yet" : `About ${number(expected_matches, 1)} likely to match`;
    return `${likely} among ${number(in_scope)} here, with ${number(unchecked)} unchecked`;
  }
}

/**
 * Finds a box round all the sensors, by looking ever closer. Nothing comes back if there are none.
 * @param {Source} source
 * @param {AbortSignal} signal
 */
export async function extentOf(source, signal) {
  // West, north, east and south, from 0 to 1 across the world.
  let box = [0, 0, 1, 1];
  for (let zoom = -1, closer = 0; closer > zoom;) {
    zoom = closer;
    const side = 2 ** zoom;
    const edges = box.map((edge, at) => (at < 2 ? Math.floor(edge * side) : Math.ceil(edge * side) - 1));
    const tiles = await Promise.all(placesBetween(zoom, edges).map((place) => tileAt(place, source, signal)));
    const corners = tiles.flatMap(({ place: [, x, y], cells }) => cells.map((cell) => [x + cell.x, y + cell.y]));
    if (corners.length === 0) return undefined;
    const [xs, ys] = [0, 1].map((axis) => corners.map((corner) => corner[axis] / side));
    const cell = 1 / side / CELLS_A_SIDE;
    box = [Math.min(...xs), Math.min(...ys), Math.max(...xs) + cell, Math.max(...ys) + cell];
    closer = Math.min(12, Math.floor(-Math.log2(Math.max(box[2] - box[0], box[3] - box[1]))));
  }
  const corners = [box.slice(0, 2), box.slice(2)].map(([x, y]) => L.point(256 * x, 256 * y));
  return L.latLngBounds(corners.map((corner) => L.CRS.EPSG3857.pointToLatLng(corner, 0)));
}

/** The legend's entries for the shading. */
export function shadingLegend() {
  const [scale, unknown] = [element("span", { className: "scale" }), element("span", { className: "swatch" })];
  scale.style.background = `linear-gradient(to right, ${RAMP.map((colour) => `rgb(${colour})`)})`;
  unknown.style.background = UNKNOWN;
  return [element("li", {}, "Chance of a match: 0%", scale, "100%"), element("li", {}, unknown, "No forecast")];
}

/**
 * @param {number} zoom
 * @param {number[]} edges the first and last column and row
 */
function placesBetween(zoom, [west, north, east, south]) {
  /** @type {Place[]} */
  const places = [];
  for (let y = north; y <= south; y++) for (let x = west; x <= east; x++) places.push([zoom, x, y]);
  return places;
}

/**
 * @param {Place} place
 * @param {Source} source
 * @param {AbortSignal} signal
 * @returns {Promise<Tile>} never a rejection
 */
async function tileAt(place, source, signal) {
  const [zoom, x, y] = place;
  try {
    const { cells = [], sensors = [] } = layersIn(await source([zoom, x & (2 ** zoom - 1), y], signal));
    return { place, cells, sensors, picture: pictureOf(cells) };
  } catch (error) {
    return { place, cells: [], sensors: [], failure: messageOf(error) };
  }
}

/** @param {Feature[]} cells become a pixel each */
function pictureOf(cells) {
  const canvas = element("canvas", { width: CELLS_A_SIDE, height: CELLS_A_SIDE });
  const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  for (const { x, y, properties } of cells) {
    pen.fillStyle = colourOf(properties.probability);
    pen.fillRect(x * CELLS_A_SIDE, y * CELLS_A_SIDE, 1, 1);
  }
  return canvas;
}

/** @type {(pen: CanvasRenderingContext2D, x: number, y: number, probability?: number) => void} */
function drawDot(pen, x, y, probability) {
  pen.beginPath();
  pen.arc(x, y, 4.5, 0, 2 * Math.PI);
  Object.assign(pen, { fillStyle: colourOf(probability), strokeStyle: "#14232e66" });
  pen.fill();
  pen.stroke();
}

/** @param {number} [probability] */
function colourOf(probability) {
  if (probability === undefined) return UNKNOWN;
  const along = probability * (RAMP.length - 1);
  const step = Math.min(RAMP.length - 2, Math.floor(along));
  return `rgb(${RAMP[step].map((from, part) => Math.round(from + (RAMP[step + 1][part] - from) * (along - step)))})`;
}
