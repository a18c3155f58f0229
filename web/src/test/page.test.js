// Uses the page in Chromium against a real demo. The tests share one page, and run in order.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, describe, it } from "node:test";
import axe from "axe-core";
import { chromium } from "playwright-core";
import { HarbingerClient } from "../main/client/index.js";
import { startDemo } from "./demo.js";

const MARKUP_ID = "<img src=x onerror=alert(1)>";

describe("the map page", { timeout: 300_000 }, () => {
  /** @type {Awaited<ReturnType<typeof startDemo>>} */
  let demo;
  /** @type {import("playwright-core").Browser} */
  let browser;
  /** @type {import("playwright-core").Page} */
  let page;
  /** @type {string[]} */
  const faults = [];

  /** @type {(selector: string, hasText: string | RegExp) => Promise<void>} */
  const sees = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

  /** @type {(method: string, path: string, body: object) => Promise<any>} */
  const operate = async (method, path, body) => {
    const headers = { Authorization: `Bearer ${demo.operator_token}` };
    const response = await fetch(demo.servers[0].url + path, { method, headers, body: JSON.stringify(body) });
    assert.equal(response.status, 200, await response.clone().text());
    return response.json();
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
    await page.getByLabel("Show").selectOption("verified");
    await sees("#headline", /^\d+ match(es)?$/);
    await sees("#sensors li", /Verified +\d+ bikes, \d s ago/);
    await sees("#legend li", /^0 verified/);
    await page.getByLabel("Show").selectOption("all");
  });

  it("works by keyboard on a phone's screen", async () => {
    await page.setViewportSize({ width: 360, height: 740 });
    const lon = await page.inputValue("#lon");
    await page.locator("#map").press("ArrowRight");
    await page.waitForFunction(() => !document.querySelector(".leaflet-pan-anim"));
    await page.locator("#map").press("Enter");
    assert.ok(Number(await page.inputValue("#lon")) > Number(lon));
    await page.locator("#results[aria-busy=false] button").first().press("Enter");
    await sees(".leaflet-popup", /s\d+ · \d+ m/);
    await assertAccessible();
  });

  it("shows markup in an id as text, and a refusal in words", async () => {
    const [lat, lon] = [Number(await page.inputValue("#lat")), Number(await page.inputValue("#lon"))];
    await operate("PUT", `/v1/sensors/${encodeURIComponent(MARKUP_ID)}`, {
      kind: "bike-dock",
      gateway: "g0",
      lat,
      lon,
    });
    await page.locator("#sensors button", { hasText: MARKUP_ID }).click();
    await sees(".leaflet-popup", MARKUP_ID);
    await page.getByLabel("At most").fill("2");
    await page.getByLabel("At most").press("Enter");
    await sees("#warning", "The search failed");
    assert.equal(await page.locator("#sensors li").count(), 0);
    await page.getByLabel("At most").fill("");
    await page.getByLabel("At most").press("Enter");
  });

  it("shows health and savings, and starts a storm", async () => {
    await page.getByRole("button", { name: "Cluster" }).click();
    await sees("#health", "Healthy");
    await sees("#saved", /\d+% (fewer|more) contacts/);
    await page.getByRole("button", { name: "Start a storm" }).click();
    await sees("#storm-state", "A storm began");
    await assertAccessible();
  });

  it("asks for a key when the cluster needs one", async () => {
    const { secret } = await operate("PUT", "/v1/keys/page", { queries_per_s: 100 });
    await operate("PATCH", "/v1/settings", { anonymous_queries_per_s: 0 });
    await page.reload();
    await page.getByLabel("API key").fill(secret);
    await page.keyboard.press("Enter");
    await sees("#sensors li", "Predicted");
  });

  it("outlives its own server, and says when answers are incomplete", async () => {
    process.kill(demo.servers[0].pid, "SIGKILL");
    await page.getByLabel("Show").selectOption("nearest");
    await sees("#headline", /^\d+ match(es)?$/);
    await page.getByLabel("Show").selectOption("all");
    process.kill(demo.servers[1].pid, "SIGKILL");
    await sees("#warning", "Incomplete answer");
    await page.getByRole("button", { name: "Cluster" }).click();
    await sees("#health", "Impaired");
    await sees("#saved", "Not known");
  });
});
