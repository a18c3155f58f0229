/** @import { Overview } from "../client/types.js" */
import { byId, setText } from "./dom.js";
import { number } from "./words.js";

/** @param {number | null} share */
const percent = (share) => (share === null ? "?" : `${number(100 * share, 1)}%`);

/**
 * A cluster says that it misses its aim only once it has enough cases to be sure. A bad figure must not look healthy meanwhile.
 * @type {(share: number | null, pollers: number | null) => boolean}
 */
const isFarOver = (share, pollers) => (share ?? 0) > 2 * (pollers ?? 0) + 0.05;

/**
 * Says, above the map, how good the answers about the chosen kind have been of late.
 * @param {Overview | undefined} overview
 */
export function showQuality(overview) {
  const kind = /** @type {HTMLSelectElement} */ (byId("kind")).value;
  const found = overview?.quality?.find((quality) => quality.kind === kind);
  const isPoor =
    found &&
    (!found.meets_aim || isFarOver(found.missed, found.poller_missed) || isFarOver(found.false, found.poller_false));
  byId("quality").dataset.health = isPoor ? "degraded" : "healthy";
  if (!found || found.missed === null) {
    setText("quality", "Not known yet");
    setText("quality-detail", "It is estimated from recent searches.");
    return;
  }
  setText("quality", `${isPoor ? "△ " : ""}${percent(found.missed)} missed, ${percent(found.false)} false`);
  const poller = `${percent(found.poller_missed)} and ${percent(found.poller_false)}`;
  setText("quality-detail", `Polling: ${poller}. Unchecked: ${percent(found.unchecked)}.`);
}
