import { demoUrls, reloadForAnotherDemo, rememberView, viewInAddress } from "./address.js";
import { ClusterView } from "./cluster-view.js";
import { Connection } from "./connection.js";
import { byId, setText } from "./dom.js";
import { SearchView } from "./search-view.js";
import { messageOf } from "./words.js";

const RETRY_MS = 3000;

function setUpViews() {
  const views = ["search", "cluster"];
  const show = () => {
    for (const view of views) {
      byId(view).hidden = view !== viewInAddress();
      byId(`show-${view}`).ariaCurrent = String(view === viewInAddress());
    }
  };
  for (const view of views) {
    byId(`show-${view}`).onclick = () => {
      rememberView(view);
      show();
    };
  }
  addEventListener("hashchange", show);
  show();
}

/** @param {string} url */
function offerStorm(url) {
  byId("storm-card").hidden = false;
  byId("storm").onclick = async () => {
    try {
      const response = await fetch(url, { method: "POST", signal: AbortSignal.timeout(10_000) });
      if (!response.ok) throw new Error(`the demo answered ${response.status}`);
      const advice = byId("reads").matches(":checked") ? "" : " Tick “May read sensors” to see it found.";
      setText("storm-state", `A storm began at ${new Date().toLocaleTimeString()}.${advice}`);
    } catch (error) {
      setText("storm-state", `The storm did not start: ${messageOf(error)}. Use the link that the demo printed.`);
    }
  };
}

/**
 * Tries until it succeeds, saying meanwhile what is wrong.
 * @template T
 * @param {() => Promise<T>} attempt
 */
async function persist(attempt) {
  for (;;) {
    try {
      const result = await attempt();
      setText("startup", "");
      return result;
    } catch (error) {
      setText("startup", `Cannot search yet: ${messageOf(error)}`);
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }
}

setUpViews();
reloadForAnotherDemo();
demoUrls("storm").forEach(offerStorm);
const connection = new Connection([
  ...new Set([new URL(".", location.href).href.slice(0, -1), ...demoUrls("servers")]),
]);
void new ClusterView(connection).watch();
// Unlike the list of kinds, the overview needs no majority.
const { kinds } = await persist(() => connection.call((client) => client.overview()));
const searchView = new SearchView(connection, kinds);
await persist(() => searchView.open());
