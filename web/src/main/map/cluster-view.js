/** @import { Connection } from "./connection.js" */
/** @import { Overview } from "../client/types.js" */
import { contactsOf, contactsPerSecond } from "./contact-rate.js";
import { byId, element, setText } from "./dom.js";
import { showQuality } from "./quality.js";
import { duration, messageOf, number } from "./words.js";

const REFRESH_MS = 2000;
const KEPT_OVERVIEWS = 150;
const AVERAGED_OVERVIEWS = 15;
const MOST_NAMED = 8;

const HEALTH = {
  healthy: ["✓ Healthy", "Every copy is up to date."],
  degraded: ["△ Degraded", "Everything is served, with less to spare. Run “harbinger status” to see what to do."],
  impaired: [
    "✕ Impaired",
    "Some writes fail or some answers are incomplete. Run “harbinger status” to see what to do.",
  ],
};

const PURPOSES = {
  query: "A search was waiting",
  verify: "A search asked for proof",
  ahead: "Ahead of steady demand",
  audit: "To check the forecasts",
  learn: "To keep a model current",
  sentinel: "To watch for a shared shift",
  retry: "After no reply",
  renew: "Its last reading was getting old",
};

/** Shows the cluster's health, and its contacts beside those that polling would make. */
export class ClusterView {
  #connection;
  /** @type {Overview[]} Oldest first. */
  #history = [];

  /** @param {Connection} connection */
  constructor(connection) {
    this.#connection = connection;
    byId("kind").addEventListener("change", () => showQuality(this.#history.at(-1)));
  }

  /** Keeps refreshing behind the map too, so that the chart shows what a search cost. */
  async watch() {
    try {
      if (document.hidden) {
        this.#forget("this tab was hidden");
      } else {
        const refused = () => this.#forget("the cluster needs an API key");
        this.#show(await this.#connection.call((client) => client.overview(), refused));
      }
    } catch (error) {
      this.#forget(messageOf(error));
    }
    setTimeout(() => void this.watch(), REFRESH_MS);
  }

  /** @param {string} why there is no word of the cluster now */
  #forget(why) {
    this.#history = [];
    setText("cluster-warning", `The figures below are out of date: ${why}`);
    showHealth("unknown", "? Unknown", "No server has said.");
    showQuality(undefined);
    showChart([]);
    showNoSaving("There is no count of recent contacts.");
  }

  /** @param {Overview} overview */
  #show(overview) {
    setText("cluster-warning", "");
    this.#history = [...this.#history, overview].slice(-KEPT_OVERVIEWS);
    const [title, detail] = HEALTH[overview.health];
    const silence = silenceOf(overview);
    const whatIsSo = silence && overview.health !== "impaired" ? "" : detail;
    showHealth(overview.health, title, `${number(overview.sensors)} sensors. ${silence} ${whatIsSo}`);
    byId("servers").replaceChildren(...overview.servers.map(serverRow));
    const [earlier] = this.#history.slice(-AVERAGED_OVERVIEWS - 1, -1);
    if (earlier) showSaving(overview, contactsPerSecond(earlier, overview));
    showChart(this.#history.slice(1).map((later, index) => contactsPerSecond(this.#history[index], later)));
    showQuality(overview);
    if (isPartial(overview)) return showNoUsage();
    showPurposes(overview);
    showUsage(overview);
  }
}

/**
 * @param {string} health
 * @param {string} title
 * @param {string} detail
 */
function showHealth(health, title, detail) {
  byId("health").dataset.health = health;
  setText("health", title);
  setText("health-detail", detail);
}

/** @param {Overview["servers"][number]} server */
function serverRow(server) {
  const figures = `${server.state} · ${duration(server.up_ms)} · ${number(contactsOf(server))} contacts`;
  const state = server.up_ms > 0 ? figures : `✕ ${server.state === "down" ? "down" : "not answering"}`;
  return element("li", {}, element("b", {}, server.name), element("span", {}, state));
}

/**
 * @param {Overview} overview
 * @param {number} rate contacts a second
 */
function showSaving(overview, rate) {
  const { sensors, poll_s, silent_gateways, paused_gateways } = overview;
  if (isPartial(overview)) {
    return showNoSaving("Part of the cluster is not answering, so a low count would be no saving.");
  }
  if (silent_gateways.length > 0) return showNoSaving(`${silenceOf(overview)} A low count would be no saving.`);
  if (paused_gateways > 0) return showNoSaving("A gateway is paused, so a low count would be no saving.");
  const pollingRate = sensors / poll_s;
  const saved = 100 * (1 - rate / pollingRate);
  const verdict = `${number(Math.floor(Math.abs(saved)))}% ${saved < 0 ? "more" : "fewer"} contacts`;
  setText("saved", sensors === 0 ? "No sensors yet" : verdict);
  setText("saved-detail", "Over the last half minute. It depends on demand: a quiet cluster saves the most.");
  const most = Math.max(rate, pollingRate);
  byId("comparison").replaceChildren(
    barRow(`Polling each sensor every ${number(poll_s)} s`, pollingRate * 3600, most * 3600, " an hour"),
    barRow("Harbinger", rate * 3600, most * 3600, " an hour"),
  );
}

/** @param {Overview} overview adds up only what the servers that answer have counted */
function isPartial({ health, servers }) {
  return health === "impaired" || servers.some(({ up_ms }) => up_ms === 0);
}

/** @param {string} why */
function showNoSaving(why) {
  setText("saved", "Not known");
  setText("saved-detail", why);
  byId("comparison").replaceChildren();
}

/** @param {Overview} overview */
function silenceOf({ silent_gateways: silent }) {
  if (silent.length === 0) return "";
  const more = silent.length > MOST_NAMED ? ` and ${number(silent.length - MOST_NAMED)} more` : "";
  return `The sensors behind these silent gateways cannot be read: ${silent.slice(0, MOST_NAMED).join(", ")}${more}.`;
}

/** @param {number[]} rates contacts a second, oldest first */
function showChart(rates) {
  if (rates.length === 0) {
    setText("rate", "Not known yet");
    setText("peak", "");
    return byId("chart-area").removeAttribute("points");
  }
  const peak = Math.max(...rates);
  setText("rate", `${number(rates[rates.length - 1], 1)} a second`);
  setText("peak", `The peak was ${number(peak, 1)} a second.`);
  const step = 300 / Math.max(30, rates.length);
  const tops = rates.flatMap((rate, index) => {
    const y = 100 - (90 * rate) / Math.max(1, peak);
    return [`${index * step},${y}`, `${(index + 1) * step},${y}`];
  });
  byId("chart-area").setAttribute("points", ["0,100", ...tops, `${rates.length * step},100`].join(" "));
}

/** @param {Overview} overview */
function showPurposes({ servers }) {
  const all = servers.reduce((sum, server) => sum + contactsOf(server), 0);
  const rows = Object.entries(PURPOSES).map(([purpose, name]) => {
    const count = servers.reduce((sum, { contacts }) => sum + (contacts[purpose] ?? 0), 0);
    return barRow(name, count, all, "");
  });
  byId("purposes").replaceChildren(...rows);
}

function showNoUsage() {
  setText("rate", "Not known");
  setText("budget", "Not known");
  setText("budget-detail", "Part of the cluster is not answering, so its contacts cannot be counted.");
  for (const id of ["gateways", "purposes"]) byId(id).replaceChildren(element("li", {}, "Not known"));
}

/** @param {Overview} overview */
function showUsage({ budget, busiest_gateways }) {
  const spent = (100 * budget.contacts_last_hour) / Math.max(1, budget.reads_per_hour);
  const counted = `${number(budget.contacts_last_hour)} contacts of the ${number(budget.reads_per_hour)} allowed.`;
  setText("budget", budget.whole_hour ? `${number(spent, 1)}% of the budget spent` : "Not known");
  setText(
    "budget-detail",
    (budget.whole_hour ? `${counted} ` : `A server started or left in the past hour. There were at least ${counted} `) +
      `Sensors that cannot be read now: ${number(budget.spent_sensors)}. Silent: ${number(budget.silent_sensors)}.`,
  );
  byId("gateways").replaceChildren(...busiest_gateways.map(({ id, load }) => barRow(id, 100 * load, 100, "%")));
}

/**
 * @param {string} name
 * @param {number} value
 * @param {number} whole
 * @param {string} unit
 */
function barRow(name, value, whole, unit) {
  const bar = element("span", { className: "bar" });
  bar.style.setProperty("--share", `${whole > 0 ? (100 * value) / whole : 0}%`);
  return element("li", {}, element("span", {}, name), element("b", {}, number(value) + unit), bar);
}
