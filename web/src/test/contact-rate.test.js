import assert from "node:assert/strict";
import { test } from "node:test";
import { contactsPerSecond } from "../main/map/contact-rate.js";

/**
 * @param {[upSeconds: number, contacts: number][]} servers
 * @returns {import("../main/client/types.js").Overview}
 */
const overview = (...servers) => ({
  health: "healthy",
  kinds: [],
  silent_gateways: [],
  paused_gateways: 0,
  budget: { reads_per_hour: 0, contacts_last_hour: 0, whole_hour: true, spent_sensors: 0, silent_sensors: 0 },
  busiest_gateways: [],
  sensors: 1,
  poll_s: 60,
  servers: servers.map(([up, query], i) => ({ name: `s${i}`, state: "up", up_ms: up * 1000, contacts: { query } })),
});

test("sums the servers' rates, through a restart and a silence", () => {
  assert.equal(contactsPerSecond(undefined, overview([10, 50])), 5);
  const earlier = overview([10, 50], [10, 900], [10, 70]);
  assert.equal(contactsPerSecond(earlier, overview([20, 70], [4, 12], [0, 0])), 2 + 3);
});
