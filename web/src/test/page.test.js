// Uses the page in Chromium against a real demo. The tests share one page, and run in order.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, describe, it } from "node:test";
import axe from "axe-core";
import { chromium } from "playwright-core";
import { HarbingerClient } from "../main/client/index.js";
import { layersIn } from "../main/map/vector-tile.js";
import { startDemo } from "./demo.js";

const MARKUP_ID = "<img src=x onerror=alert(1)>";

/**
 * Runs in a tab. Answers its watches with a snapshot, and then with statuses by the tab's clock, until `isCut` is set.
 * @param {object} answer
 */
function scriptWatches(answer) {
  const realFetch = fetch;
  window.fetch = async (url, options) => {
    if (!String(url).includes("/v1/watch")) return realFetch(url, options);
    const start = (/** @type {ReadableStreamDefaultController} */ stream) => {
      const send = (/** @type {string} */ name) =>
        "isCut" in window ||
        stream.enqueue(new TextEncoder().encode(`event: ${name}\ndata: ${JSON.stringify(answer)}\n\n`));
      send("snapshot");
      const timer = setInterval(send, 5000, "status");
      options?.signal?.addEventListener("abort", () => {
        clearInterval(timer);
        stream.error(options.signal?.reason);
      });
    };
    return new Response(new ReadableStream({ start }), { headers: { "Content-Type": "text/event-stream" } });
  };
}

describe("the map page", { timeout: 300_000 }, () => {
  /** @type {Awaited<ReturnType<typeof startDemo>>} */
  let demo;
  /** @type {import("playwright-core").Browser} */
  let browser;
  /** @type {import("playwright-core").Page} */
  let page;
  /** @type {string[]} */
  const faults = [];
  let key = "";

  /** @type {(selector: string, hasText: string | RegExp) => Promise<void>} */
  const sees = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

  /** @type {(method: string, path: string, body: object) => Promise<any>} */
  const operate = async (method, path, body) => {
    const headers = { Authorization: `Bearer ${demo.operator_token}` };
    const response = await fetch(demo.servers[0].url + path, { method, headers, body: JSON.stringify(body) });
    assert.equal(response.status, 200, await response.clone().text());
    return response.json();
  };

  /** @param {() => Promise<void>} steps */
  const searchesDuring = async (steps) => {
    /** @type {string[]} */
    const urls = [];
    const note = (/** @type {import("playwright-core").Request} */ request) => urls.push(request.url());
    page.on("request", note);
    await steps();
    page.off("request", note);
    return urls.filter((url) => url.includes("/v1/search"));
  };

  const assertAccessible = async () => {
    await page.evaluate(axe.source);
    assert.deepEqual(await page.evaluate("axe.run().then(r => r.violations.map(v => v.id + v.nodes[0].html))"), []);
    assert.ok(await page.locator("main").evaluate((main) => main.scrollWidth <= innerWidth), "scrolls sideways");
  };

  before(async () => {
    const executablePath = execFileSync("which", [process.env.CHROMIUM ?? "chromium"], { encoding: "utf8" }).trim();
    demo = await startDemo();
    browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
    page = await browser.newPage();
    page.on("pageerror", (error) => faults.push(error.message));
    page.on(
      "request",
      (request) => /^(data:|http:\/\/127\.0\.0\.1:)/.test(request.url()) || faults.push(request.url()),
    );
    await page.goto(demo.link);
  });

  after(async () => {
    await browser?.close();
    await demo?.stop();
    assert.deepEqual(faults, []);
  });

  it("opens on sensors with labels and probabilities", async () => {
    await sees("#sensors li", /Predicted \d+%/);
    await assertAccessible();
  });

  it("allows reads only while the user has, whatever the link says", async () => {
    const reads = page.getByLabel("May read sensors");
    const asked = await searchesDuring(async () => {
      await page.getByLabel("Within").selectOption("1000");
      await page.goBack();
      await sees("#headline", / among /);
      await page.reload();
      await sees("#headline", / among /);
    });
    assert.ok(page.url().includes("storm=") && !(await reads.isChecked()));
    assert.ok(asked.length > 0 && asked.every((url) => url.includes("demand=none")), String(asked));

    await reads.check();
    await page.getByLabel("Within").selectOption("1000");
    await page.goBack();
    await page.waitForFunction("document.querySelector('#radius').value === '500'");
    assert.ok(await reads.isChecked());
  });

  it("pages through every sensor once with the same client", async () => {
    const client = new HarbingerClient(demo.servers.map(({ url }) => url));
    const ids = [];
    for await (const part of client.pages({ kind: "bike-dock", gte: 5, limit: 300, wait_ms: 0 })) {
      ids.push(...[...part.candidates, ...part.rejected].map(({ id }) => id));
    }
    const { counts } = await client.search({ kind: "bike-dock", gte: 5, mode: "count" });
    assert.ok(counts.in_scope > 300);
    assert.deepEqual([ids.length, new Set(ids).size], [counts.in_scope, counts.in_scope]);
  });

  it("stops calling a sensor verified when its time is up", async () => {
    const asked = await searchesDuring(async () => {
      await page.getByLabel("Show").selectOption("verified");
      await sees("#headline", "Press Search");
      await page.locator("#map").click({ position: { x: 400, y: 300 } });
      await sees("#headline", "Press Search");
    });
    assert.deepEqual(
      asked.filter((url) => url.includes("confidence")),
      [],
    );
    await page.getByRole("button", { name: "Search" }).click();
    await sees("#headline", /^\d+ match(es)?$/);
    await sees("#sensors li", /Verified +\d+ bikes, \d s ago/);
    await sees("#legend li", /^0 verified/);
    await sees("#headline", /^[1-9]\d* matched when read$/);
    await page.getByLabel("Show").selectOption("all");
  });

  it("goes back to a verified search without reading sensors again", async () => {
    const asked = await searchesDuring(async () => {
      await page.goBack();
      await sees("#headline", "Press Search");
      await page.reload();
      await sees("#headline", "Press Search");
    });
    assert.deepEqual(
      asked.filter((url) => url.includes("confidence")),
      [],
    );
    assert.ok(await page.getByLabel("Repeat").isDisabled());
    await page.goForward();
    await sees("#headline", / among /);
  });

  it("shows the same question after a reload, and from a shared link", async () => {
    await page.getByLabel("Find").selectOption("air-monitor");
    await page.getByLabel("Within").selectOption("2000");
    const form = () => Promise.all(["kind", "gte", "lte", "radius", "lat"].map((id) => page.inputValue(`#${id}`)));
    const before = await form();
    assert.deepEqual(before.slice(0, 4), ["air-monitor", "", "12", "2000"]);
    const link = page.url();
    await page.goto("about:blank");
    await page.goto(link);
    await sees("#headline", / among /);
    assert.deepEqual(await form(), before);
    await sees("#lte-unit", "ug/m3");
    await page.goto(link.replace("air-monitor", "no-such-kind"));
    await sees("#warning", "no such kind");
    await page.getByLabel("Find").selectOption("bike-dock");
    await page.getByLabel("Within").selectOption("500");
  });

  it("names what is wrong in an edited link, and searches nothing else", async () => {
    await sees("#headline", / among /);
    const link = page.url();
    for (const [from, to, said] of [
      ["gte=5", "gte=five", "gte=five"],
      ["radius=500", "radius=3000", "radius=3000"],
      ["gte=5", "gte=", "“gte=”"],
      ["#", "?", "belongs after"],
      ["gte=5", "gt=5", "“gt”"],
      ["lat=", "lat=x", "lat=x"],
      [/lon=[^&]*&/, "", "no “lon”"],
    ]) {
      const edited = link.replace(from, String(to));
      await page.goto(edited);
      await page.reload();
      await sees("#warning", said);
      assert.deepEqual([page.url(), await page.locator("#sensors li").count()], [edited, 0]);
    }
    await page.goto(link);
  });

  it("takes an answer down while another number is typed", async () => {
    await sees("#sensors li", "Predicted");
    await page.getByLabel("At least").fill("30");
    assert.deepEqual(
      [await page.textContent("#headline"), await page.locator("#sensors li").count()],
      ["Press Search", 0],
    );
    await page.getByLabel("At least").fill("5");
    await page.getByLabel("At least").press("Enter");
  });

  it("never leaves an answer up under another question", async () => {
    await sees("#sensors li", "Predicted");
    const lat = await page.inputValue("#lat");
    await page.getByText("Centre: click the map").click();
    await page.getByLabel("Latitude").fill("");
    await page.getByLabel("Find").selectOption("parking-bay");
    await sees("#warning", "The latitude must be");
    assert.equal(await page.locator("#sensors li").count(), 0);
    await page.getByLabel("Latitude").fill(lat);
    await page.getByLabel("Latitude").press("Enter");
    await sees("#headline", / among /);

    await page.route("**/v1/search?*", () => {}); // It is never answered.
    await page.getByLabel("Find").selectOption("bike-dock");
    await sees("#headline", "Searching");
    assert.equal(await page.locator("#sensors li").count(), 0);
    await page.unroute("**/v1/search?*");
    await page.getByRole("button", { name: "Search" }).click();
  });

  it("zooms to as many nearest as were asked for", async () => {
    await page.getByLabel("Within").selectOption("20000");
    await page.getByLabel("Show").selectOption("nearest");
    await page.getByLabel("How many").fill("3");
    await page.getByLabel("How many").press("Enter");
    await sees("#headline", /^[1-3] match(es)?$/);
    await sees(".leaflet-control-scale-line", /^\d+ m$/);
    await page.getByLabel("Within").selectOption("500");
    await page.getByLabel("Show").selectOption("all");
  });

  it("keeps the focus on its sensor, and the search in place when a popup closes", async () => {
    await page.locator("#results[aria-busy=false] button").nth(1).press("Enter");
    const focused = () => page.evaluate("document.activeElement.value");
    const [id, link] = [await focused(), page.url()];
    await page.route("**/v1/search?*", async (route) => {
      const answer = await (await route.fetch()).json();
      const sensor =
        answer.candidates.find((/** @type {{id: string}} */ each) => each.id === id) ?? answer.candidates[0];
      const nearer = [0, 1, 2].map((index) => ({ ...sensor, id: `nearer-${index}`, distance_m: 0 }));
      const counts = { ...answer.counts, in_scope: 4, rejected: 0 };
      await route.fulfill({ json: { ...answer, counts, candidates: [...nearer, { ...sensor, id }] } });
    });
    await sees("#sensors li", "nearer-2");
    await page.unroute("**/v1/search?*");
    assert.equal(await focused(), id);
    await page.locator("#map").click({ position: { x: 25, y: 300 } });
    await page.locator(".leaflet-popup").waitFor({ state: "detached" });
    assert.equal(page.url(), link);
  });

  it("works by keyboard on a phone's screen", async () => {
    await page.setViewportSize({ width: 360, height: 740 });
    // The map takes its new size in the next frame, and ignores keys while it moves.
    await page.evaluate(() => new Promise((done) => requestAnimationFrame(() => requestAnimationFrame(done))));
    await page.waitForFunction(() => !document.querySelector(".leaflet-pan-anim, .leaflet-zoom-anim"));
    const lon = await page.inputValue("#lon");
    await page.locator("#map").press("ArrowRight");
    await page.waitForFunction(() => !document.querySelector(".leaflet-pan-anim"));
    await page.locator("#map").press("Enter");
    assert.ok(Number(await page.inputValue("#lon")) > Number(lon));
    await page.locator("#results[aria-busy=false] button").first().press("Enter");
    await sees(".leaflet-popup", /s\d+ · \d+ m/);
    await assertAccessible();
  });

  it("keeps a popup clear of the legend on a phone", async () => {
    for (let step = 0; step < 4; step++) {
      await page.locator("#map").press("ArrowDown");
      await page.waitForFunction(() => !document.querySelector(".leaflet-pan-anim"));
    }
    await page.locator("#results button").nth(2).press("Enter");
    const edges = (/** @type {string} */ selector) =>
      page.locator(selector).evaluate((box) => box.getBoundingClientRect().toJSON());
    assert.ok((await edges(".leaflet-popup")).top >= (await edges("#legend")).bottom);
  });

  it("shows markup in an id or a name as text, and a refusal in words", async () => {
    const [lat, lon] = [Number(await page.inputValue("#lat")), Number(await page.inputValue("#lon"))];
    await operate("PUT", `/v1/sensors/${encodeURIComponent(MARKUP_ID)}`, {
      kind: "bike-dock",
      gateway: "g0",
      lat,
      lon,
    });
    await page.locator("#sensors button", { hasText: MARKUP_ID }).click();
    await sees(".leaflet-popup", MARKUP_ID);
    const named = { kind: "bike-dock", gateway: "g0", lat, lon, name: "<b>Quay</b>" };
    await operate("PUT", `/v1/sensors/${encodeURIComponent(MARKUP_ID)}`, named);
    await sees("#sensors li", named.name);
    await page.getByLabel("At most").fill("2");
    await page.getByLabel("At most").press("Enter");
    await sees("#warning", "Nothing can match");
    assert.equal(await page.locator("#sensors li").count(), 0);
    await page.getByLabel("At most").fill("");
    await page.getByLabel("At most").press("Enter");
  });

  it("searches again when the same number is typed", async () => {
    await page.getByLabel("At least").fill("");
    await sees("#headline", "Press Search");
    await page.getByLabel("At least").fill("5");
    await sees("#headline", / among /);
  });

  it("gives expected values, for a later time too", async () => {
    await page.getByLabel("When").fill("20");
    await sees("#summary", /likely to match at \d/);
    await sees("#headline", / at \d/);
    await sees("#sensors li", /At \d.*: About \d+ bikes/);
    await page.getByLabel("When").fill("0");
  });

  it("moves the search to a sensor from its popup", async () => {
    const link = page.url();
    await page.locator("#results[aria-busy=false] button").nth(3).click();
    await page.getByRole("button", { name: "Look around here" }).click();
    assert.notEqual(page.url(), link);
    await sees("#sensors li", / · [01] m/);
  });

  it("searches the whole city, a drawn route and a drawn area", async () => {
    const link = page.url();
    const inScope = async () => {
      await sees("#headline", / among /);
      return Number((await page.innerText("#headline")).replace(/.* among |,/g, ""));
    };
    await page.getByLabel("Within").selectOption("city");
    const city = await inScope();
    const client = new HarbingerClient([demo.servers[0].url]);
    assert.equal(city, (await client.search({ kind: "bike-dock", gte: 5, mode: "count" })).counts.in_scope);

    await page.getByLabel("Within").selectOption("route");
    await sees("#headline", "at least 2 more");
    for (const x of [100, 260]) await page.locator("#map").click({ position: { x, y: 185 } });
    assert.ok((await inScope()) < city);

    await page.getByLabel("Within").selectOption("area");
    await sees("#headline", "at least 1 more");
    await page.locator("#map").click({ position: { x: 180, y: 110 } });
    const drawn = await inScope();
    assert.ok(drawn < city);
    await assertAccessible();
    await page.reload();
    assert.equal(await inScope(), drawn);
    const corners = await page.inputValue("#points");
    await page.locator("#map").click({ position: { x: 180, y: 180 } });
    await page.locator("#map").press("Enter");
    assert.deepEqual([await page.inputValue("#radius"), await page.inputValue("#points")], ["area", corners]);

    await page.reload(); // The click's popup would be in the way.
    await inScope();
    await page.getByLabel("A click on the map adds a point").check();
    await page.locator("#map").dblclick({ position: { x: 60, y: 200 } });
    assert.equal((await page.inputValue("#points")).split(" ").length, 4);
    await page.locator("#points").fill("51.5,-0.12 51.51,-0.11 51.5,-0.11 51.51,-0.12");
    await page.locator("#points").press("Enter");
    await sees("#warning", "the area's edges cross");
    await page.goto(link);
  });

  it("offers good matches first, and makes no demand until it may", async (context) => {
    const tab = await browser.newPage();
    context.after(() => tab.close());
    /** @type {string[]} */
    const asked = [];
    tab.on("request", (request) => /v1.(search|watch)/.test(request.url()) && asked.push(request.url()));
    await tab.goto(demo.servers[0].url);
    await tab.locator("#headline", { hasText: " among " }).waitFor();
    await tab.getByLabel("Show").selectOption({ index: 0 });
    await tab.locator("#headline", { hasText: /^\d+ match(es)?$/ }).waitFor();
    assert.match(String(asked.at(-1)), /mode=any/);
    assert.deepEqual(
      asked.filter((url) => !url.includes("demand=none")),
      [],
    );

    const demanding = tab.waitForRequest((request) => /v1.search(?!.*demand=none)/.test(request.url()));
    await tab.getByLabel("May read sensors").check();
    await demanding;
  });

  it("shades all of an area that has too many sensors to list, and says where it cannot", async () => {
    const link = page.url();
    await page.getByLabel("Find").selectOption("parking-bay");
    await page.getByLabel("Within").selectOption("20000");
    await sees("#legend li", "Chance of a match");
    await page.waitForFunction(() => {
      const canvas = /** @type {HTMLCanvasElement} */ (document.querySelector(".leaflet-sensors-pane canvas"));
      return canvas.getContext("2d")?.getImageData(0, 0, canvas.width, canvas.height).data.some(Boolean);
    });
    await assertAccessible();
    await page.route("**/v1/tiles/**", (route) => route.fulfill({ status: 409, json: { detail: "not today" } }));
    await sees("#warning", "cannot be shaded: not today");
    await page.unroute("**/v1/tiles/**");
    await page.goto(link);
  });

  it("follows the whole city as it changes", async () => {
    const link = page.url();
    await page.getByLabel("Within").selectOption("city");
    const client = new HarbingerClient([demo.servers[0].url]);
    const { in_scope } = (await client.search({ kind: "bike-dock", gte: 5, mode: "count" })).counts;
    await sees("#headline", ` among ${in_scope.toLocaleString("en-US")}`);
    await operate("PUT", "/v1/sensors/newcomer", { kind: "bike-dock", lat: 51.5, lon: -0.12, reads_per_hour: 0 });
    await sees("#headline", ` among ${(in_scope + 1).toLocaleString("en-US")}`);
    await operate("DELETE", "/v1/sensors/newcomer", {});
    await sees("#legend li", "Chance of a match");
    await page.goto(link);
  });

  it("reads a tile's cells and sensors as the search counts them", async () => {
    const client = new HarbingerClient([demo.servers[0].url]);
    const query = { kind: "river-gauge", gte: 1 };
    const { cells = [], sensors = [] } = layersIn(await client.tile([0, 0, 0], query));
    const { counts } = await client.search({ ...query, mode: "count" });
    assert.equal(
      cells.reduce((sum, { properties }) => sum + properties.in_scope, 0),
      counts.in_scope,
    );
    assert.equal(new Set(sensors.map(({ properties }) => properties.id)).size, counts.in_scope);
    assert.ok(cells.every(({ properties: { probability } }) => probability >= 0 && probability <= 1));
  });

  it("says in the form's own order what is wrong with a point, and forgets it for a circle", async () => {
    for (const points of ["95,0 51,0 51,1", "here and there"]) {
      await page.getByLabel("Within").selectOption("area");
      await page.locator("#points").fill(points);
      await page.locator("#points").press("Enter");
      await sees("#warning", "each a latitude up to 90, and then a longitude");
      await page.getByLabel("Within").selectOption("500");
      await sees("#headline", / among /);
    }
  });

  it("says why a city cannot be watched, and offers nothing that a watch ignores", async () => {
    await page.getByLabel("Show").selectOption("watch");
    assert.ok(await page.getByLabel("How many").isDisabled());
    await page.getByLabel("Within").selectOption("city");
    await sees("#warning", "too large to watch");
    assert.ok(await page.getByLabel("Repeat").isHidden());
    await page.getByLabel("Within").selectOption("500");
  });

  it("shows changes as they happen, without searching", async () => {
    const [lat, lon] = [Number(await page.inputValue("#lat")), Number(await page.inputValue("#lon"))];
    await page.getByLabel("Show").selectOption("watch");
    await sees("#headline", / among /);
    const asked = await searchesDuring(async () => {
      await operate("PUT", "/v1/sensors/pushing", { kind: "bike-dock", lat, lon, reads_per_hour: 0 });
      await operate("POST", "/v1/readings", [{ id: "pushing", value: 17, taken_at: new Date() }]);
      await sees("#sensors li", /pushing.*17 bikes, /);
      await operate("DELETE", "/v1/sensors/pushing", {});
      await page.locator("#sensors li", { hasText: "pushing" }).waitFor({ state: "detached" });
    });
    assert.deepEqual(asked, []);
    await page.getByLabel("Show").selectOption("all");
  });

  it("shows a failure on a phone without scrolling", async () => {
    const link = page.url();
    await page.goto(link.replace("bike-dock", "no-such-kind"));
    await page.locator("h1").scrollIntoViewIfNeeded();
    await sees("#warning", "no such kind");
    assert.ok(await page.locator("#warning").evaluate((box) => box.getBoundingClientRect().bottom < innerHeight));
    await page.goto(link);
  });

  it("shows health and savings, and starts a storm", async () => {
    await sees("#health", "Healthy");
    await sees("#rate", /[\d.]+ a second/);
    await page.getByRole("button", { name: "Start a storm" }).click();
    await sees("#storm-state", "A storm began");
    await page.getByRole("button", { name: "Cluster" }).click();
    await sees("#saved", /\d+% (fewer|more) contacts/);
    await assertAccessible();
  });

  it("claims no saving while a gateway is paused", async () => {
    await operate("PUT", "/v1/gateways/idle", { address: "127.0.0.1:1", reads_per_s: 1, paused: true });
    await sees("#saved-detail", "A gateway is paused");
    assert.equal(await page.textContent("#saved"), "Not known");
    await operate("DELETE", "/v1/gateways/idle", {});
    await sees("#saved", /\d+% (fewer|more) contacts/);
  });

  describe("with scripted replies and a clock of its own", () => {
    const sent_at = "2027-01-04T08:00:01.000Z";
    const unread = { label: "unchecked", probability: 0.99, lat: 0, lon: 0, distance_m: 1 };
    const fresh = { value: 9, seq: 1, taken_at: "2027-01-04T08:00:00.000Z" };

    /**
     * Opens a tab, and searches once in it.
     * @param {import("node:test").TestContext} context
     * @param {{mode?: string, candidates?: object[], delayMs?: number, overview?: object, place?: string}} script
     */
    const open = async (context, { mode = "all", candidates = [], delayMs = 0, overview = {}, place = "" }) => {
      const tab = await browser.newPage();
      context.after(async () => {
        await tab.unrouteAll({ behavior: "ignoreErrors" });
        await tab.close();
      });
      await tab.clock.install();
      const counted = (/** @type {string} */ label) =>
        candidates.filter((row) => "label" in row && row.label === label).length;
      const counts = {
        in_scope: candidates.length,
        verified_match: counted("verified-match"),
        predicted_match: counted("predicted-match"),
        unchecked: counted("unchecked"),
        rejected: 0,
      };
      const rest = { complete: true, missing: [], next: null, expected_matches: 1, sent_at };
      await tab.addInitScript(scriptWatches, { candidates, rejected: [], counts, ...rest });
      await tab.route("**/v1/search*", async (route) => {
        await tab.getByLabel("Repeat").evaluate((box) => Object.assign(box, { checked: false }));
        await tab.clock.fastForward(delayMs);
        await route.fulfill({ json: { candidates, counts, ...rest } });
      });
      await tab.route("**/v1/sensors/*", (route) => route.fulfill({ json: { reads_left: 0, reads_per_hour: 6 } }));
      await tab.route("**/v1/overview", async (route) => {
        await route.fulfill({ json: { ...(await (await route.fetch()).json()), ...overview } });
      });
      await tab.goto(`${demo.servers[0].url}/#kind=bike-dock&gte=5&lat=0&lon=0&mode=${mode}${place}`);
      /** @type {(selector: string, hasText: string | RegExp) => Promise<void>} */
      const shows = (selector, hasText) => tab.locator(selector, { hasText }).first().waitFor({ state: "attached" });
      if (mode === "verified") {
        await shows("#headline", "Press Search");
        await tab.getByRole("button", { name: "Search" }).click();
      }
      return { tab, shows };
    };

    it("ages a forecast's evidence", async (context) => {
      const { tab, shows } = await open(context, { candidates: [{ ...unread, id: "a", age_s: 420 }] });
      await shows("#sensors li", "7 min old");
      await tab.clock.fastForward("06:00");
      await shows("#sensors li", "13 min old");
    });

    it("gives the past hour's contacts only if the servers counted all of it", async (context) => {
      const budget = { reads_per_hour: 1000, contacts_last_hour: 299, spent_sensors: 0, silent_sensors: 0 };
      const whole = await open(context, { overview: { budget: { ...budget, whole_hour: true } } });
      await whole.shows("#budget", "29.9% of the budget spent");
      const restarted = await open(context, { overview: { budget: { ...budget, whole_hour: false } } });
      await restarted.shows("#budget-detail", "at least 299 contacts");
      await restarted.shows("#budget", "Not known");
    });

    it("counts the time that a reply was on its way", async (context) => {
      const candidates = [{ ...unread, id: "a", reading: fresh }];
      const { tab, shows } = await open(context, { candidates, delayMs: 1400 });
      await shows("#sensors li", "bikes");
      assert.doesNotMatch(await tab.innerText("#sensors li"), /, [01] s ago/);
    });

    it("gives true reasons for what is not verified", async (context) => {
      const lapsing = { ...unread, id: "a", label: "verified-match", verified_for_ms: 1, reading: fresh };
      const paused = { ...unread, id: "b", reason: "budget" };
      const some = await open(context, { mode: "verified", candidates: [lapsing, paused] });
      await some.shows("#sensors li", "that has lapsed");
      await some.shows("#sensors li", "it is paused, or");
      await some.shows("#summary", "1 not verified");
      const none = await open(context, { mode: "verified", candidates: [paused] });
      await none.shows("#headline", "None could be verified");
      await none.shows("#summary", /try again in about \d+ min/);
    });

    it("ages a watch's estimates, and shows no sure label once its link is cut", async (context) => {
      const candidates = [{ ...unread, id: "a", label: "predicted-match", expected: 9 }];
      const { tab, shows } = await open(context, { mode: "watch", candidates });
      await shows("#sensors li", /Predicted 99% As of \d+ s ago: About 9 bikes/);
      await tab.clock.runFor("02:00");
      await shows("#sensors li", /Predicted 99% As of \d+ min ago: About 9 bikes/);
      await tab.evaluate("window.isCut = true");
      await tab.clock.runFor(7000);
      await shows("#warning", "their sensors are unchecked");
      await shows("#sensors li", /Unchecked\s+No reading · its servers are not answering/);
      await shows("#legend li", /^0 predicted/);
    });

    it("says how the rows of a route and of an area are ordered", async (context) => {
      const [row, points] = [{ ...unread, id: "a", distance_m: undefined }, "&points=0,0 0,0.01 0.01,0"];
      const route = await open(context, { candidates: [{ ...row, along_m: 300 }], place: `&radius=route${points}` });
      await route.shows("[aria-label='Sensors, in order along the route'] li", "300 m along the route");
      const area = await open(context, { candidates: [row], place: `&radius=area${points}` });
      await area.shows("[aria-label='Sensors, likeliest first'] li", "Unchecked 99%");
    });

    it("warns of poor quality before the cluster is sure of it", async (context) => {
      const figures = { missed: 0.36, false: 0, poller_missed: 0.01, poller_false: 0.01, unchecked: 0 };
      const { shows } = await open(context, {
        overview: { quality: [{ kind: "bike-dock", meets_aim: true, ...figures }] },
      });
      await shows("#quality[data-health=degraded]", /△ 36(\.0)?% missed/);
    });

    it("shows a lost server on a phone without scrolling", async (context) => {
      const candidates = Array.from({ length: 40 }, (_, n) => ({ ...unread, id: `d${n}` }));
      const { tab, shows } = await open(context, { candidates, overview: { health: "degraded" } });
      await tab.setViewportSize({ width: 360, height: 740 });
      await shows("#sensors li", "d39");
      await shows("#health", "Degraded");
      assert.ok(await tab.locator("#health").evaluate((box) => box.getBoundingClientRect().bottom < innerHeight));
    });

    it("names silent gateways, and claims no saving", async (context) => {
      const { tab, shows } = await open(context, { overview: { health: "degraded", silent_gateways: ["g0", "g1"] } });
      await shows("#health-detail", "g0, g1");
      await shows("#saved-detail", "g0, g1");
      assert.equal(await tab.textContent("#saved"), "Not known");
      assert.doesNotMatch(String(await tab.textContent("#health-detail")), /Everything is served/);
    });
  });

  describe("with shading, and a clock of its own", () => {
    /**
     * Opens a tab on a question, and lets `steer.tile` answer its requests for tiles.
     * @param {import("node:test").TestContext} context
     * @param {string} question
     */
    const open = async (context, question) => {
      const tab = await browser.newPage();
      context.after(async () => {
        await tab.unrouteAll({ behavior: "ignoreErrors" });
        await tab.close();
      });
      await tab.clock.install();
      /** @type {{tile: (route: import("playwright-core").Route) => unknown}} */
      const steer = { tile: (route) => route.continue() };
      await tab.route("**/v1/tiles/**", (route) => steer.tile(route));
      const centre = /lat=[^&]*&lon=[^&]*/.exec(page.url())?.[0];
      await tab.goto(`${demo.servers[0].url}/#${question}&${centre}`);
      /** Where the canvas has an opaque pixel, which only shading has. */
      const shaded = () =>
        tab.locator(".leaflet-sensors-pane canvas").evaluate((/** @type {HTMLCanvasElement} */ canvas) => {
          const { data = [] } = canvas.getContext("2d")?.getImageData(0, 0, canvas.width, canvas.height) ?? {};
          const index = data.findIndex((part, at) => at % 4 === 3 && part === 255 && at > data.length / 2) >> 2;
          return index < 0 ? undefined : { x: index % canvas.width, y: Math.floor(index / canvas.width) };
        });
      /** @param {() => Promise<unknown>} holds */
      const until = async (holds) => {
        while (!(await holds())) await tab.clock.runFor(250);
      };
      await until(shaded);
      return { tab, steer, shaded, until };
    };

    it("takes old shading down while the map moves and no tile comes", async (context) => {
      const { tab, steer, shaded, until } = await open(context, "kind=parking-bay&gte=1&radius=city");
      steer.tile = () => {};
      for (let second = 0; second < 12; second++) {
        await tab.mouse.move(800, 400);
        await tab.mouse.down();
        await tab.mouse.move(800 + (second % 2 ? 20 : -20), 400, { steps: 2 });
        await tab.mouse.up();
        await tab.clock.runFor(1000);
        const stated = Number(/(\d+) s ago/.exec(await tab.innerText("#summary"))?.[1]);
        assert.ok(!(await shaded()) || stated >= second, `shading of ${second} s ago is said to be ${stated} s old`);
      }
      assert.equal(await shaded(), undefined);
      assert.match(await tab.innerText("#warning"), /cannot be shaded/);

      steer.tile = (route) => route.continue();
      await until(async () => (await shaded()) && (await tab.innerText("#warning")) === "");
    });

    it("fills in every tile with a quota of fewer than a screen", async (context) => {
      const { tab, steer, until } = await open(context, "kind=parking-bay&gte=1&radius=city");
      const [asked, served] = [new Set(), new Set()];
      let [second, left] = [0, 0];
      steer.tile = async (route) => {
        const now = await tab.evaluate(() => Math.floor(Date.now() / 1000));
        if (now > second) [second, left] = [now, 4];
        asked.add(route.request().url().split("/v1/")[1]);
        if (left-- <= 0) return route.fulfill({ status: 429, json: { detail: "over quota" } });
        served.add(route.request().url().split("/v1/")[1]);
        return route.continue();
      };
      await tab.getByLabel("When").fill("20");
      const startMs = await tab.evaluate(() => Date.now());
      await until(async () => {
        assert.ok((await tab.evaluate(() => Date.now())) - startMs < 120_000, `${served.size} of ${asked.size} came`);
        return asked.size > 8 && served.size === asked.size && (await tab.innerText("#warning")) === "";
      });
    });

    it("shows a dot's details in a shaded circle, and leaves the search where it is", async (context) => {
      const { tab, shaded, until } = await open(context, "kind=parking-bay&gte=1&radius=20000");
      const link = tab.url();
      const lastTile = tab.waitForResponse(/v1.tiles.17/);
      while (!(await tab.locator(".leaflet-control-scale-line").innerText()).match(/^(50|30) m/)) {
        await tab.locator(".leaflet-control-zoom-in").click();
      }
      await lastTile;
      await tab.clock.runFor(11_000);
      await until(shaded);
      await tab.locator("#map").click({ position: await shaded() });
      await tab.locator(".leaflet-popup", { hasText: /s\d+: / }).waitFor();
      assert.equal(tab.url(), link);
    });

    it("makes no demand by itself if the cluster refuses a search without", async (context) => {
      const tab = await browser.newPage();
      context.after(() => tab.close());
      /** @type {string[]} */
      const asked = [];
      await tab.route("**/v1/search*", (route) => {
        asked.push(route.request().url());
        return route.fulfill({ status: 409, json: { detail: "not finalized", parameter: "demand" } });
      });
      await tab.goto(demo.servers[0].url);
      await tab.locator("#warning", { hasText: "tick “May read sensors”" }).waitFor();
      assert.ok(asked.every((url) => url.includes("demand=none")));
    });
  });

  it("takes up another demo's link in an open tab", async () => {
    for (const link of [`${demo.link}-other`, demo.link]) {
      await page.evaluate("window.stale = true");
      await page.goto(link);
      await page.waitForFunction(() => !("stale" in window));
      await sees("#headline", / among /);
    }
  });

  it("serves no page of another site without a key", async () => {
    const other = await browser.newPage();
    await other.goto(`${demo.servers[0].url.replace("127.0.0.1", "localhost")}/healthz`);
    const search = `${demo.servers[0].url}/v1/search?kind=bike-dock&gte=5&mode=count`;
    for (const mode of ["cors", "no-cors"]) {
      const response = other.waitForResponse(search);
      await other.evaluate(`fetch("${search}", { mode: "${mode}" }).catch(() => {})`);
      assert.equal((await response).status(), 401);
    }
    await other.close();
  });

  it("shows a search's answer on the API page as plain text", async () => {
    const docs = await browser.newPage();
    await docs.goto(`${demo.servers[0].url}/docs.html`);
    await docs.locator(".opblock-get", { hasText: "/v1/search" }).click();
    await docs.getByRole("button", { name: "Try it out" }).click();
    await docs.locator("[data-param-name=kind] input").fill("bike-dock");
    await docs.locator("[data-param-name=gte] input").fill("5");
    await docs.getByRole("button", { name: "Execute" }).click();
    const body = docs.locator(".live-responses-table pre", { hasText: "candidates" });
    await body.waitFor();
    assert.ok((await body.locator("*").count()) < 10, "an element for each token freezes the tab");
    await docs.close();
  });

  it("says on the API page that it cannot show a watch", async () => {
    const docs = await browser.newPage();
    await docs.goto(`${demo.servers[0].url}/docs.html`);
    await docs.locator(".opblock-get", { hasText: "/v1/watch" }).click();
    await docs.getByRole("button", { name: "Try it out" }).click();
    await docs.getByText("cannot show a stream").waitFor();
    assert.equal(await docs.getByRole("button", { name: "Execute" }).count(), 0);
    await docs.close();
  });

  it("asks for a key when the cluster needs one", async () => {
    const { secret } = await operate("PUT", "/v1/keys/page", { queries_per_s: 100 });
    await operate("PATCH", "/v1/settings", { anonymous_queries_per_s: 0 });
    await page.reload();
    await page.getByLabel("API key").fill(secret);
    await page.keyboard.press("Enter");
    await sees("#sensors li", "Predicted");

    const renewed = await operate("PUT", "/v1/keys/page", { queries_per_s: 100, new_secret: true });
    await sees("#key-refused", "revoked");
    await sees("#health", "Unknown");
    await sees("#rate", "Not known");
    key = renewed.secret;
    await page.getByLabel("API key").fill(key);
    await page.keyboard.press("Enter");
    await sees("#sensors li", "Predicted");
  });

  it("outlives its own server, and says when answers are incomplete", async () => {
    process.kill(demo.servers[0].pid, "SIGKILL");
    await page.getByLabel("Show").selectOption("nearest");
    await sees("#headline", /^\d+ match(es)?$/);
    await page.getByLabel("Show").selectOption("all");
    await page.locator("#budget-detail", { hasText: "is not answering" }).waitFor({ state: "attached" });
    process.kill(demo.servers[1].pid, "SIGKILL");
    await sees("#warning", "Incomplete answer");
    await page.getByRole("button", { name: "Cluster" }).click();
    await sees("#health", "Impaired");
    await sees("#saved", "Not known");
    await sees("#budget", "Not known");
    await sees("#rate", "Not known");
  });

  it("opens on the last server of three", async () => {
    await page.goto(page.url().replace(/^http:\/\/[^/]+/, demo.servers[2].url));
    await page.getByLabel("API key").fill(key);
    await page.keyboard.press("Enter");
    await sees("#saved", "Not known"); // The address has kept the Cluster view.
    await page.getByRole("button", { name: "Map", exact: true }).click();
    await sees("#warning", "Incomplete answer");
    await sees("#headline", /^[1-9][\d,]* unchecked among /);
    await sees("#health", "Impaired");
  });
});
