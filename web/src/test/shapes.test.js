import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { HarbingerClient } from "../main/client/index.js";
import { answer, dock } from "./answers.js";

test("posts a route again to the next server, and for the next page", async (context) => {
  /** @type {string[]} */
  const requests = [];
  const urls = ["failing", "sound"].map(async (name) => {
    const server = createServer(async (request, response) => {
      if (!request.url?.startsWith("/v1/search")) return void response.end();
      const given = new URLSearchParams(request.url.split("?")[1]);
      given.delete("wait_ms");
      requests.push(`${name} ${request.method} ${given} ${request.headers["content-type"]} ${await text(request)}`);
      const next = given.has("cursor") ? null : "/v1/search?cursor=c";
      response
        .writeHead(name === "sound" ? 200 : 503)
        .end(JSON.stringify(answer([dock(1, 9)], { page_rows: 1, next })));
    });
    context.after(() => server.close().closeAllConnections());
    await once(server.listen(0, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
  });
  const client = new HarbingerClient(await Promise.all(urls), { patienceMs: 30_000, timeoutMs: 60_000 });
  const body = '{"intersects":{"type":"LineString","coordinates":[[0,0],[1,1]]},"buffer_m":50}';

  for await (const page of client.pages({ kind: "bike-dock", gte: 5, ...JSON.parse(body) })) {
    assert.equal(page.candidates[0].label, "verified-match");
  }

  assert.deepEqual(requests, [
    `failing POST kind=bike-dock&gte=5 application/json ${body}`,
    `sound POST kind=bike-dock&gte=5 application/json ${body}`,
    `sound POST kind=bike-dock&gte=5&cursor=c application/json ${body}`,
  ]);
});
