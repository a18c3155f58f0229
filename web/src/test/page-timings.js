// A part of lab/timings: how long each page of the server at the given URL takes to show its content, uncached.
import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

const VISITS = 5;
const PAGES = [
  { name: "map page", path: "/", content: "#legend li" },
  { name: "API page", path: "/docs.html", content: ".opblock" },
];

const executablePath = execFileSync("which", [process.env.CHROMIUM ?? "chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
for (const { name, path, content } of PAGES) {
  const times = [];
  for (let visit = 0; visit < VISITS; visit++) {
    const page = await browser.newPage();
    await page.goto(process.argv[2] + path, { waitUntil: "commit" });
    await page.waitForFunction((selector) => document.querySelector(selector), content);
    times.push(await page.evaluate(() => Math.round(performance.now())));
    await page.close();
  }
  times.sort((a, b) => a - b);
  console.log(`${name.padEnd(34)} median ${times[VISITS >> 1]} ms  slowest ${times.at(-1)} ms`);
}
await browser.close();
