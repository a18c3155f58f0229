/** An area or a route that the user draws. The form keeps its points as text, such as "51.5,-0.12 51.51,-0.1". */

export const ROUTE_BUFFER_METERS = 200;

/** @typedef {[lat: number, lon: number]} Point */

/**
 * @param {string} text
 * @returns {Point[]}
 */
export function pointsIn(text) {
  return (text.match(/\S+/g) ?? []).map((pair) => /** @type {Point} */ (pair.split(",").map(Number)));
}

/**
 * @param {string} shape "area" or "route"
 * @param {Point[]} points
 */
export function pointsLacking(shape, points) {
  return Math.max(0, (shape === "area" ? 3 : 2) - points.length);
}

/**
 * The members of a query for a drawing.
 * @param {string} shape "area" or "route"
 * @param {Point[]} points
 */
export function asQuery(shape, points) {
  const line = points.map(([lat, lon]) => [lon, lat]);
  return shape === "area"
    ? { intersects: { type: "Polygon", coordinates: [[...line, line[0]]] } }
    : { intersects: { type: "LineString", coordinates: line }, buffer_m: ROUTE_BUFFER_METERS };
}
