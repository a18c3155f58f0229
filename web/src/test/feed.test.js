/** @import { TestContext } from "node:test" */
/** @import { ServerResponse } from "node:http" */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Servers } from "../main/client/servers.js";
import { FeedGap, HarbingerClient } from "../main/client/index.js";

/** @typedef {(response: ServerResponse) => void} Behaviour */

/** @type {(cursor: string, more: boolean, body: string) => Behaviour} */
const page = (cursor, more, body) => (response) =>
  response.writeHead(200, { "harbinger-cursor": cursor, "harbinger-more": String(more) }).end(body);
/** @type {(status: number, problem: object) => Behaviour} */
const refusal = (status, problem) => (response) => response.writeHead(status).end(JSON.stringify(problem));
const line = (/** @type {number} */ seq) => `{"id":"g","seq":${seq}}\n`;

/**
 * A client of one server, which meets each request with the next behaviour, and the cursors that it is sent.
 * @param {TestContext} context
 * @param {Behaviour[]} behaviours
 */
async function clientOf(context, behaviours) {
  /** @type {(string | null)[]} */
  const cursors = [];
  const server = createServer((request, response) => {
    cursors.push(new URL(request.url ?? "", "http://server").searchParams.get("after"));
    behaviours.shift()?.(response);
  });
  context.after(() => server.close().closeAllConnections());
  await once(server.listen(0, "127.0.0.1"), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  const url = `http://127.0.0.1:${port}`;
  return { client: new HarbingerClient([url]), cursors, url };
}

test("a reader asks again for a page that failed or was cut short, and ends once it has caught up", async (context) => {
  const { client, cursors } = await clientOf(context, [
    page("a", true, line(1) + line(2)),
    refusal(503, { detail: "a shard is away" }),
    page("cut", true, `${line(3)}{"id":"g"`),
    page("b", false, line(3)),
  ]);
  const seqs = [];

  for await (const { readings } of client.readings()) seqs.push(...readings.map((reading) => reading.seq));

  assert.deepEqual(seqs, [1, 2, 3]);
  assert.deepEqual(cursors, [null, "a", "a", "a"]);
});

test("a gap ends even a follower, and says where to go on", async (context) => {
  const gap = { cause: "expired", until: "2027-01-04T08:00:00Z" };
  const { client } = await clientOf(context, [refusal(410, { detail: "gone", gap, resume: "later" })]);

  await assert.rejects(client.readings({ after: "old", follow: true }).next(), (error) => {
    assert.ok(error instanceof FeedGap);
    assert.deepEqual([error.gap, error.resume], [gap, "later"]);
    return true;
  });
});

test("a follower outlasts an overload, but not a revoked key", async (context) => {
  const { client } = await clientOf(context, [
    refusal(429, { detail: "busy" }),
    page("a", false, line(1)),
    refusal(401, { detail: "revoked" }),
  ]);
  /** @type {string[]} */
  const troubles = [];
  const pages = client.readings({ follow: true, onTrouble: (error) => troubles.push(error.message) });

  assert.equal((await pages.next()).value?.cursor, "a");
  await assert.rejects(pages.next(), { status: 401 });
  assert.deepEqual(troubles, ["busy"]);
});

test("a page may take as long as its bytes keep coming", async (context) => {
  const partBytes = 16_000;
  let [virtualMs, sendMore] = [performance.now(), () => {}];
  context.mock.method(performance, "now", () => virtualMs);
  const { url } = await clientOf(context, [
    (response) => {
      let parts = 0;
      sendMore = () => void (++parts > 20 ? response.end() : response.write("x".repeat(partBytes)));
      sendMore();
    },
  ]);
  /** @type {(status: number, headers: Headers, content: Response) => Promise<number>} */
  const read = async (_status, _headers, content) => {
    const reader = /** @type {ReadableStream<Uint8Array>} */ (content.body).getReader();
    let bytes = 0;
    for (let part = await reader.read(); !part.done; part = await reader.read()) {
      bytes += part.value.length;
      if (bytes % partBytes > 0) continue;
      virtualMs += 1000;
      await sleep(20);
      sendMore();
    }
    return bytes;
  };

  const { body } = await new Servers([url], { patienceMs: 5 }).get({
    path: () => "/",
    waitMs: 0,
    read,
    isComplete: () => true,
  });

  assert.equal(body, 20 * partBytes);
});
