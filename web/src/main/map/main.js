import { HarbingerClient, HarbingerError } from "../client/index.js";
import { ClusterView } from "./cluster-view.js";
import { byId, setText } from "./dom.js";
import { SearchView } from "./search-view.js";
import { messageOf } from "./words.js";

const RETRY_MS = 3000;
const FIRST_KIND = "bike-dock";

/**
 * The addresses that `demo` puts in its link. Anyone can write a link, so they count only between ports of this machine.
 * @param {string} name
 */
function demoUrls(name) {
  const urls = new URLSearchParams(location.hash.slice(1)).get(name)?.split(",") ?? [];
  return location.hostname === "127.0.0.1"
    ? urls.filter((url) => /^http:\/\/127\.0\.0\.1:\d{1,5}(\/|$)/.test(url))
    : [];
}

function setUpViews() {
  const views = ["search", "cluster"];
  for (const chosen of views) {
    byId(`show-${chosen}`).onclick = () => {
      for (const view of views) {
        byId(view).hidden = view !== chosen;
        byId(`show-${view}`).ariaCurrent = String(view === chosen);
      }
    };
  }
}

/** @param {string} url */
function offerStorm(url) {
  byId("storm-card").hidden = false;
  byId("storm").onclick = async () => {
    try {
      const response = await fetch(url, { method: "POST", signal: AbortSignal.timeout(10_000) });
      if (!response.ok) throw new Error(`the demo answered ${response.status}`);
      setText("storm-state", `A storm began at ${new Date().toLocaleTimeString()}. Watch the contacts, and the map.`);
    } catch (error) {
      setText("storm-state", `The storm did not start: ${messageOf(error)}. Use the link that the demo printed.`);
    }
  };
}

/** @returns {Promise<string>} a key, which is kept only in memory */
function askForKey() {
  byId("key-form").hidden = false;
  byId("key").focus();
  return new Promise((resolve) => {
    byId("key-form").onsubmit = (event) => {
      event.preventDefault();
      byId("key-form").hidden = true;
      resolve(/** @type {HTMLInputElement} */ (byId("key")).value.trim());
    };
  });
}

/**
 * Tries until it succeeds, saying meanwhile what is wrong.
 * @template T
 * @param {() => Promise<T>} attempt
 * @param {(error: unknown) => Promise<unknown>} beforeRetry
 */
async function persist(attempt, beforeRetry = pause) {
  for (;;) {
    try {
      const result = await attempt();
      setText("startup", "");
      return result;
    } catch (error) {
      setText("startup", `Cannot search yet: ${messageOf(error)}`);
      await beforeRetry(error);
    }
  }
}

function pause() {
  return new Promise((resolve) => setTimeout(resolve, RETRY_MS));
}

async function connect() {
  const urls = [...new Set([new URL(".", location.href).href.slice(0, -1), ...demoUrls("servers")])];
  let apiKey = "";
  return persist(
    async () => {
      const client = new HarbingerClient(urls, { apiKey });
      return { client, kinds: await client.kinds() };
    },
    async (error) => {
      if (apiKey || (error instanceof HarbingerError && error.status === 401)) apiKey = await askForKey();
      else await pause();
    },
  );
}

setUpViews();
demoUrls("storm").forEach(offerStorm);
const { client, kinds } = await connect();
void new ClusterView(client).watch();
const searchView = new SearchView(client, kinds);
const preferred = kinds.toSorted((a, b) => Number(b.name === FIRST_KIND) - Number(a.name === FIRST_KIND));
await persist(() => searchView.open(preferred));
