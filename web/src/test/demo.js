import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

const LAUNCHER = fileURLToPath(new URL("../../../bin/harbinger", import.meta.url));

/** Starts `harbinger demo` on free ports, and resolves once it has printed the map's link. */
export async function startDemo() {
  const folder = await mkdtemp(join(tmpdir(), "harbinger-page-"));
  const demo = spawn(LAUNCHER, ["demo", "--port=0", `--dir=${folder}`], { stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(demo, "exit");
  process.once("exit", () => demo.kill());
  const stop = async () => {
    demo.kill();
    await exited;
    await rm(folder, { recursive: true });
  };
  for await (const line of createInterface(demo.stdout)) {
    const link = /Map: +(\S+)/.exec(line)?.[1];
    if (!link) continue;
    /** @type {{operator_token: string, servers: {url: string, pid: number}[]}} */
    const cluster = JSON.parse(await readFile(join(folder, "cluster.json"), "utf8"));
    return { ...cluster, link, stop };
  }
  await stop();
  throw new Error("the demo ended before it was ready");
}
