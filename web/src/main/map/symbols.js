/** @import { Candidate } from "../client/types.js" */
import { element } from "./dom.js";

const TURN = 2 * Math.PI;
const COLOURS = { "verified-match": "#067647", "predicted-match": "#2456c8", unchecked: "#d97706" };

/**
 * Each label has a shape as well as a colour: a ticked diamond, a disc, or a ring round a pie of the probability.
 * @param {CanvasRenderingContext2D} pen
 * @param {Pick<Candidate, "label" | "probability">} sensor
 * @param {{x: number, y: number}} at
 * @param {number} radius
 */
export function drawSymbol(pen, { label, probability }, { x, y }, radius) {
  pen.save();
  pen.transform(radius, 0, 0, radius, x, y);
  pen.lineWidth = 0.22;
  if (label === "verified-match") {
    paint(pen, new Path2D("M0 -1.45L1.45 0L0 1.45L-1.45 0Z"), COLOURS[label], "#fff");
    paint(pen, new Path2D("M-.5 0L-.12 .38L.52 -.36"), "transparent", "#fff");
  } else if (label === "predicted-match") {
    paint(pen, sector(1), COLOURS[label], "#fff");
  } else {
    paint(pen, sector(1), "#fff", "#9a4a06");
    paint(pen, sector(probability ?? 0, 0.6), COLOURS[label], "transparent");
  }
  pen.restore();
}

/** @param {Pick<Candidate, "label" | "probability">} sensor */
export function symbol(sensor) {
  const canvas = element("canvas", { className: "symbol", width: 66, height: 66, ariaHidden: "true" });
  const pen = canvas.getContext("2d");
  if (pen) drawSymbol(pen, sensor, { x: 33, y: 33 }, 22);
  return canvas;
}

/** @param {number} share of a disc, clockwise from the top */
function sector(share, radius = 1) {
  const path = new Path2D();
  if (share < 1) path.moveTo(0, 0);
  path.arc(0, 0, radius, -TURN / 4, (share - 0.25) * TURN);
  return path;
}

/**
 * @param {CanvasRenderingContext2D} pen
 * @param {Path2D} path
 * @param {string} fillStyle
 * @param {string} strokeStyle
 */
function paint(pen, path, fillStyle, strokeStyle) {
  Object.assign(pen, { fillStyle, strokeStyle });
  pen.fill(path);
  pen.stroke(path);
}
