/** @import { Overview } from "../client/types.js" */
import { byId, setText } from "./dom.js";
import { number } from "./words.js";

/** @param {number | null} share */
const percent = (share) => (share === null ? "?" : `${number(100 * share, 1)}%`);

/**
 * Says, above the map, how good the answers about the chosen kind have been of late.
 * @param {Overview | undefined} overview
 */
export function showQuality(overview) {
  const kind = /** @type {HTMLSelectElement} */ (byId("kind")).value;
  const found = overview?.quality?.find((quality) => quality.kind === kind);
  byId("quality").dataset.health = found?.meets_aim === false ? "degraded" : "healthy";
  if (!found || found.missed === null) {
    setText("quality", "Not known yet");
    setText("quality-detail", "It is estimated from recent searches.");
    return;
  }
  setText("quality", `${percent(found.missed)} missed, ${percent(found.false)} false`);
  const poller = `${percent(found.poller_missed)} and ${percent(found.poller_false)}`;
  setText("quality-detail", `Polling: ${poller}. Unchecked: ${percent(found.unchecked)}.`);
}
