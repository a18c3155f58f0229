/** @import { Feature } from "./vector-tile.js" */
import { HarbingerError, nowMs } from "../client/index.js";
import { element } from "./dom.js";
import { chance, messageOf, number } from "./words.js";
import { layersIn } from "./vector-tile.js";

/** @typedef {[z: number, x: number, y: number]} Place */
/** @typedef {(place: Place, signal: AbortSignal) => Promise<Uint8Array>} Source */
/** @typedef {{place: Place, askedMs: number, cells: Feature[], sensors: Feature[], picture?: HTMLCanvasElement, failure?: string, isRefused?: boolean}} Tile */

const CELLS_A_SIDE = 32;
const REQUESTS_AT_ONCE = 4;
const REACH_PIXELS = 10;

/** A tile from before the answer on show stands in for its successor until it is this old. */
const STAND_IN_MS = 10_000;

/** A key's quota may be less than a screen of tiles. So a refused tile is asked for again after a pause, for so long. */
const QUOTA_PAUSE_MS = 1000;
const QUOTA_PATIENCE_MS = 20_000;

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
  /** @type {Map<string, AbortController>} */
  #loading = new Map();
  /** @type {Map<string, number>} When each tile that is due was first refused for the quota. */
  #refusedMs = new Map();
  /** Tiles that were asked for before this are due to be fetched again. */
  #refreshedMs = 0;
  #pause = 0;
  #onLoaded = () => {};

  /**
   * @param {L.Map} map
   * @param {() => void} onChange
   */
  constructor(map, onChange) {
    this.#map = map;
    this.#onChange = onChange;
    map.on("moveend", () => this.#load());
  }

  get isOn() {
    return this.#source !== undefined;
  }

  /** Why a part of the view is not shaded; empty if all is. */
  get failure() {
    return this.#shown.find((tile) => tile.failure)?.failure ?? "";
  }

  /** When the oldest shading on show was asked for. */
  get oldestMs() {
    return Math.min(...this.#shown.filter((tile) => !tile.failure).map((tile) => tile.askedMs));
  }

  /**
   * The tiles as they may be shown now. Everything that shows one goes by this, so none outlasts its time however the fetching goes.
   * @returns {Tile[]}
   */
  get #shown() {
    const inView = new Set(this.isOn ? this.#placesInView().map(String) : []);
    const leastMs = Math.min(this.#refreshedMs, nowMs() - STAND_IN_MS);
    return [...this.#tiles.values()].flatMap((tile) => {
      if (tile.askedMs >= leastMs && !tile.failure) return [tile];
      const failure = tile.failure ?? "their new tiles have not come";
      return inView.has(`${tile.place}`) ? [{ ...tile, cells: [], sensors: [], failure }] : [];
    });
  }

  /**
   * Fetches all that is in view, and resolves once each tile has come or failed. Call `clear` first for another question.
   * @param {Source} source
   * @returns {Promise<void>}
   */
  refresh(source) {
    this.#onLoaded();
    this.#source = source;
    this.#refreshedMs = nowMs();
    return new Promise((resolve) => {
      this.#onLoaded = resolve;
      this.#load();
    });
  }

  clear() {
    this.#keepLoading(new Set());
    this.#source = undefined;
    this.#tiles.clear();
    this.#onLoaded();
  }

  /** @param {Set<string>} keys */
  #keepLoading(keys) {
    for (const key of this.#refusedMs.keys()) if (!keys.has(key)) this.#refusedMs.delete(key);
    for (const [key, request] of this.#loading) {
      if (keys.has(key)) continue;
      request.abort();
      this.#loading.delete(key);
    }
  }

  /** Asks for the tiles that are due, the longest awaited first. A move of the map calls off only those that have left the view. */
  #load() {
    const source = this.#source;
    if (!source) return;
    const inView = this.#placesInView();
    const wanted = new Set(inView.map(String));
    this.#keepLoading(wanted);
    const askedMs = (/** @type {Place} */ place) => this.#tiles.get(`${place}`)?.askedMs ?? -1;
    const due = inView.filter((place) => askedMs(place) < this.#refreshedMs).sort((a, b) => askedMs(a) - askedMs(b));
    for (const place of due) {
      const hasRoom = !this.#pause && this.#loading.size < REQUESTS_AT_ONCE;
      if (hasRoom && !this.#loading.has(`${place}`)) void this.#fetch(place, source);
    }
    if (due.length > 0) return;
    for (const key of this.#tiles.keys()) if (!wanted.has(key)) this.#tiles.delete(key);
    this.#onChange();
    this.#onLoaded();
  }

  /**
   * @param {Place} place
   * @param {Source} source
   */
  async #fetch(place, source) {
    const [key, request] = [`${place}`, new AbortController()];
    this.#loading.set(key, request);
    const tile = await tileAt(place, source, request.signal);
    if (request.signal.aborted) return;
    this.#loading.delete(key);
    const refusedMs = this.#refusedMs.get(key) ?? tile.askedMs;
    if (tile.isRefused && nowMs() - refusedMs < QUOTA_PATIENCE_MS) {
      this.#refusedMs.set(key, refusedMs);
      this.#pause ||= window.setTimeout(() => {
        this.#pause = 0;
        this.#load();
      }, QUOTA_PAUSE_MS);
      if (this.#tiles.has(key)) return;
      tile.askedMs = -1; // It is marked as a failure, and stays due.
    } else {
      this.#refusedMs.delete(key);
    }
    this.#tiles.delete(key); // The newest is drawn last.
    this.#tiles.set(key, tile);
    this.#onChange();
    this.#load();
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
    const tiles = this.#shown;
    const isListed = tiles.every(({ cells, sensors }) => cells.length === 0 || sensors.length > 0);
    return isListed && tiles.reduce((sum, { sensors }) => sum + sensors.length, 0) <= MOST_DOTS;
  }

  /** @param {CanvasRenderingContext2D} pen */
  draw(pen) {
    const showsSensors = this.#showsSensors;
    pen.imageSmoothingEnabled = false;
    for (const { place, sensors, picture, failure } of this.#shown) {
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

  /** @param {L.Point} point */
  hasDotAt(point) {
    return this.#showsSensors && this.describe(point) !== "";
  }

  /**
   * The sensor or the cell at a point, in words; empty if there is none.
   * @param {L.Point} point
   */
  describe(point) {
    const showsSensors = this.#showsSensors;
    const found = this.#shown.flatMap(({ place, cells, sensors }) => {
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
      return `${id}: ${probability === undefined ? "no forecast to go by" : `${chance(probability)} likely to match`}`;
    const likely =
      probability === undefined ? "No forecast to go by" : `About ${number(expected_matches, 1)} likely to match`;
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
  const askedMs = nowMs();
  try {
    const { cells = [], sensors = [] } = layersIn(await source([zoom, x & (2 ** zoom - 1), y], signal));
    return { place, askedMs, cells, sensors, picture: pictureOf(cells) };
  } catch (error) {
    const isRefused = error instanceof HarbingerError && error.status === 429;
    return { place, askedMs, cells: [], sensors: [], failure: messageOf(error), isRefused };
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
