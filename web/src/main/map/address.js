/** What the page keeps after the `#` of its address: the form's fields, the open view, and the ports of a demo. */

const DEMO_NAMES = ["servers", "storm"];
const NOT_IN_FORM = [...DEMO_NAMES, "view"];

function addressFields() {
  return new URLSearchParams(location.hash.slice(1));
}

export function questionInAddress() {
  return new URLSearchParams([...addressFields()].filter(([name]) => !NOT_IN_FORM.includes(name)));
}

export function viewInAddress() {
  return addressFields().get("view") === "cluster" ? "cluster" : "search";
}

/** @param {string} view */
export function rememberView(view) {
  const fields = addressFields();
  if (view === "cluster") fields.set("view", view);
  else fields.delete("view");
  history.replaceState(null, "", `#${fields}`);
}

/**
 * Puts a question in the address, as a new step for Back unless it only completes the address that the page came with.
 * @param {Record<string, string>} fields
 * @param {"push" | "replace"} how
 */
export function remember(fields, how) {
  const others = [...addressFields()].filter(([name]) => NOT_IN_FORM.includes(name));
  const hash = `#${new URLSearchParams([...Object.entries(fields).filter(([, value]) => value !== ""), ...others])}`;
  if (hash !== location.hash) history[`${how}State`](null, "", hash);
}

/**
 * The addresses that `demo` puts in its link. Anyone can write a link, so they count only between ports of this machine.
 * @param {string} name
 */
export function demoUrls(name) {
  const urls = addressFields().get(name)?.split(",") ?? [];
  return location.hostname === "127.0.0.1"
    ? urls.filter((url) => /^http:\/\/127\.0\.0\.1:\d{1,5}(\/|$)/.test(url))
    : [];
}

/** A browser does not load a link that differs only after the `#`, as a new demo's does. */
export function reloadForAnotherDemo() {
  const demo = () => DEMO_NAMES.map(demoUrls).join();
  const first = demo();
  addEventListener("hashchange", () => demo() === first || location.reload());
}
