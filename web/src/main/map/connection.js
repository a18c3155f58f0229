import { HarbingerClient, HarbingerError } from "../client/index.js";
import { byId } from "./dom.js";

/** The page's client. Whenever the cluster wants a key, or another, it asks for one, and keeps it only in memory. */
export class Connection {
  #urls;
  #client;
  /** @type {Promise<void> | undefined} */
  #asking;

  /** @param {string[]} urls */
  constructor(urls) {
    this.#urls = urls;
    this.#client = new HarbingerClient(urls);
  }

  /**
   * @template T
   * @param {(client: HarbingerClient) => Promise<T>} request
   * @param {() => void} [onRefused] is called before waiting for a key
   * @returns {Promise<T>}
   */
  async call(request, onRefused) {
    for (;;) {
      const client = this.#client;
      try {
        return await request(client);
      } catch (error) {
        if (!(error instanceof HarbingerError && error.status === 401)) throw error;
        onRefused?.();
        if (client === this.#client) await (this.#asking ??= this.#askForKey());
      }
    }
  }

  async #askForKey() {
    const key = /** @type {HTMLInputElement} */ (byId("key"));
    byId("key-refused").hidden = key.value === "";
    byId("key-form").hidden = false;
    key.value = "";
    key.focus();
    await new Promise((resolve) => {
      byId("key-form").onsubmit = (event) => resolve(event.preventDefault());
    });
    byId("key-form").hidden = true;
    this.#client = new HarbingerClient(this.#urls, { apiKey: key.value.trim() });
    this.#asking = undefined;
  }
}
