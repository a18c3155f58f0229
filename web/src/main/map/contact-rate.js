/** @import { Overview } from "../client/types.js" */

/** @param {Overview["servers"][number]} server */
export function contactsOf(server) {
  return Object.values(server.contacts).reduce((sum, count) => sum + count, 0);
}

/**
 * The cluster's contacts a second between two overviews, by each server's own clock. A server that the earlier one
 * lacks, or that has restarted since, counts from its start.
 * @param {Overview | undefined} earlier
 * @param {Overview} later
 */
export function contactsPerSecond(earlier, later) {
  let rate = 0;
  for (const server of later.servers.filter(({ up_ms }) => up_ms > 0)) {
    const before = earlier?.servers.find(
      (old) => old.name === server.name && old.up_ms < server.up_ms && contactsOf(old) <= contactsOf(server),
    );
    const made = contactsOf(server) - (before ? contactsOf(before) : 0);
    rate += (1000 * made) / (server.up_ms - (before?.up_ms ?? 0));
  }
  return rate;
}
