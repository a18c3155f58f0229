/** @import { QueryForm } from "./query-form.js" */
/** @import { Answer, Candidate } from "../client/types.js" */
import { element } from "./dom.js";
import { Shading } from "./shading.js";
import { drawSymbol } from "./symbols.js";
import { distance } from "./words.js";

const REACH_PIXELS = 14;
/** What a popup must leave free at the top of the map, with its own tip. */
const LEGEND_PIXELS = 110;
const METERS_PER_DEGREE = 111_195;

/** The map. Sensors are drawn on one canvas, which stays quick with thousands. Rings stand in for streets. */
export class SensorMap {
  #map;
  #canvas = element("canvas", {});
  #area = L.layerGroup();
  #missing = L.layerGroup();
  #popup = L.popup({ minWidth: 250, autoPan: false, closeOnClick: false });
  #description = element("div", {});
  #bounds = L.latLng(0, 0).toBounds(1);
  /** @type {Candidate[]} */
  #sensors = [];
  #frame = 0;

  /**
   * @param {HTMLElement} container
   * @param {(sensor: Candidate) => void} onSensor
   * @param {(place: L.LatLng, isCentre?: boolean) => void} onPlace
   * @param {() => "always" | "beside-sensors" | "never"} clickPicksPlace
   * @param {(place?: L.LatLng) => void} onShading is called when the shading has changed, or with the place of a click on it
   */
  constructor(container, onSensor, onPlace, clickPicksPlace, onShading) {
    const map = L.map(container, {
      zoomAnimation: false,
      fadeAnimation: false,
      zoomSnap: 0.25,
      maxZoom: 19,
      worldCopyJump: true,
    });
    this.#map = map.setView([0, 0], 2);
    this.shading = new Shading(map, () => {
      cancelAnimationFrame(this.#frame);
      this.#frame = requestAnimationFrame(() => onShading());
    });
    map.attributionControl.setPrefix("Leaflet");
    // Streets show where a sensor is; the gain was not measured. Off, since the tiles come from the internet, whose
    // server sees where you look, and the demo's city is invented. Turn them on for a real city. See
    // journal/map-page.md.
    const streets = L.tileLayer("https://tile.openstreetmap.org/{z}/{x}/{y}.png", {
      maxZoom: 19,
      opacity: 0.6,
      attribution: '© <a href="https://www.openstreetmap.org/copyright">OpenStreetMap</a> contributors',
    });
    L.control.layers({}, { "Streets (online)": streets }, { position: "bottomright", collapsed: false }).addTo(map);
    L.control.scale({ imperial: false }).addTo(map);
    map.addLayer(this.#area).addLayer(this.#missing);
    map.createPane("sensors").append(this.#canvas);
    map.on("move zoom resize", () => this.#draw());
    map.on("click", ({ containerPoint, latlng, originalEvent }) => {
      if (originalEvent.detail > 1) return; // A double click zooms, and is one choice of a place.
      const sensor = this.#sensorNear(containerPoint);
      if (clickPicksPlace() === "always") onPlace(latlng.wrap());
      else if (sensor) onSensor(sensor);
      else if (this.shading.hasDotAt(containerPoint)) onShading(latlng);
      else if (this.#popup.isOpen()) this.closePopup();
      else if (clickPicksPlace() === "beside-sensors") onPlace(latlng.wrap());
      else if (this.shading.isOn) onShading(latlng);
    });
    // In town nearly every click hits a sensor, so its popup offers what a click beside it would do.
    const here = element("button", { type: "button" }, "Look around here");
    here.onclick = () => onPlace((this.#popup.getLatLng() ?? map.getCenter()).wrap(), true);
    this.#popup.setContent(element("div", {}, this.#description, here));
    container.addEventListener("keydown", ({ key, target }) => {
      if (key === "Enter" && target === container) onPlace(map.getCenter().wrap());
    });
    new ResizeObserver(() => {
      if (container.clientWidth === 0) return;
      const wasHidden = map.getSize().x === 0; // As when the page opens on the Cluster view.
      map.invalidateSize();
      if (wasHidden) this.fitArea();
    }).observe(container);
  }

  /** @param {ReturnType<QueryForm["area"]>} area */
  showArea({ shape, points, ...circle }) {
    this.#area.clearLayers();
    this.#bounds = L.latLng(circle.lat, circle.lon).toBounds(2 * (circle.radius || 2000));
    if (shape === "circle") this.#showCircle(circle);
    else if (shape !== "city") this.#showDrawing(shape, points);
  }

  /**
   * @param {string} shape
   * @param {L.LatLngTuple[]} points
   */
  #showDrawing(shape, points) {
    const style = { interactive: false, color: "#0f766e", fillColor: "#fff", fillOpacity: 0.45 };
    (shape === "area" ? L.polygon(points, style) : L.polyline(points, style)).addTo(this.#area);
    for (const point of points) L.circleMarker(point, { ...style, radius: 4 }).addTo(this.#area);
    if (points.length > 1) this.#bounds = L.latLngBounds(points);
  }

  /** @param {{lat: number, lon: number, radius: number}} circle */
  #showCircle({ lat, lon, radius }) {
    const style = { interactive: false, color: "#0f766e", weight: 1, opacity: 0.3, fillColor: "#fff" };
    for (const share of [1, 0.75, 0.5, 0.25]) {
      const edge = share === 1 ? { weight: 2, opacity: 0.8, fillOpacity: 0.45 } : { fill: false };
      L.circle([lat, lon], { ...style, ...edge, radius: radius * share }).addTo(this.#area);
    }
    L.circleMarker([lat, lon], { ...style, color: "#14232e", radius: 5, weight: 4, opacity: 1 }).addTo(this.#area);
    const icon = L.divIcon({ className: "quiet", html: element("b", {}, distance(radius)), iconSize: [60, -6] });
    L.marker([lat - radius / METERS_PER_DEGREE, lon], { icon, interactive: false, keyboard: false }).addTo(this.#area);
  }

  fitArea() {
    this.#map.fitBounds(this.#bounds, { padding: [20, 36], animate: false });
  }

  /** @param {L.LatLngBounds} bounds of the whole city */
  fitCity(bounds) {
    this.#bounds = bounds;
    this.fitArea();
  }

  /** @param {{lat: number, lon: number}} place */
  describeShading(place) {
    return this.shading.describe(this.#pixelOf(place));
  }

  /** @param {Candidate[]} sensors are brought into view, with the search's centre */
  fitSensors(sensors) {
    if (sensors.length === 0) return;
    const places = [this.#bounds.getCenter(), ...sensors.map((sensor) => this.#placeOf(sensor))];
    this.#map.fitBounds(L.latLngBounds(places), { padding: [40, 60], animate: false });
  }

  /**
   * @param {Candidate[]} sensors
   * @param {Answer["missing"]} missing
   */
  showSensors(sensors, missing) {
    this.#sensors = sensors;
    this.#missing.clearLayers();
    for (const [west, south, east, north] of missing) {
      const box = L.latLngBounds([south, west], [north, east < west ? east + 360 : east]);
      L.rectangle(box, { interactive: false, color: "#b42318", dashArray: "6 6", weight: 2 }).addTo(this.#missing);
    }
    this.#draw();
  }

  /**
   * Changes the popup, without opening it.
   * @param {{lat: number, lon: number}} sensor
   * @param {HTMLElement} content
   */
  setPopup(sensor, content) {
    this.#description.replaceChildren(content);
    this.#popup.setLatLng(this.#placeOf(sensor));
  }

  /** @param {{lat: number, lon: number}} sensor is brought into view */
  openPopup(sensor) {
    this.#popup.openOn(this.#map);
    const above = (this.#popup.getElement()?.offsetHeight ?? 0) + LEGEND_PIXELS;
    const room = { paddingTopLeft: L.point(160, above), paddingBottomRight: L.point(160, 30) };
    this.#map.panInside(this.#placeOf(sensor), { ...room, animate: false });
  }

  closePopup() {
    this.#map.closePopup();
  }

  /** @param {{lat: number, lon: number}} sensor is put on the copy of the world that is in view, which matters at the antimeridian */
  #placeOf({ lat, lon }) {
    return L.latLng(lat, lon + 360 * Math.round((this.#map.getCenter().lng - lon) / 360));
  }

  /** @param {{lat: number, lon: number}} sensor */
  #pixelOf(sensor) {
    return this.#map.latLngToContainerPoint(this.#placeOf(sensor));
  }

  /** @param {L.Point} point */
  #sensorNear(point) {
    return this.#sensors
      .map((sensor) => ({ sensor, pixels: this.#pixelOf(sensor).distanceTo(point) }))
      .filter(({ pixels }) => pixels <= REACH_PIXELS)
      .sort((a, b) => a.pixels - b.pixels)[0]?.sensor;
  }

  #draw() {
    const { x: width, y: height } = this.#map.getSize();
    Object.assign(this.#canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
    Object.assign(this.#canvas.style, { width: `${width}px`, height: `${height}px` });
    L.DomUtil.setPosition(this.#canvas, this.#map.containerPointToLayerPoint([0, 0]));
    const pen = this.#canvas.getContext("2d");
    if (!pen) return;
    pen.scale(devicePixelRatio, devicePixelRatio);
    this.#map.getContainer().classList.toggle("shaded", this.shading.isOn);
    this.shading.draw(pen);
    const roomPixels = Math.min(width, height) / Math.sqrt(this.#sensors.length + 1);
    const radius = Math.max(4, Math.min(9, roomPixels / 5));
    // The rarer a label, the nearer the top.
    for (const label of ["predicted-match", "unchecked", "verified-match"]) {
      for (const sensor of this.#sensors) {
        if (sensor.label === label) drawSymbol(pen, sensor, this.#pixelOf(sensor), radius);
      }
    }
  }
}
