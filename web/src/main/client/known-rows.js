/** @import { Answer, Candidate, Rejected, WatchChange } from "./types.js" */

/** @typedef {{label: string, seq?: number, lat?: number, lon?: number, meters?: number, unconfirmed: boolean}} Known */

/** The label, reading and place that a watch last reported for each sensor, so that a new snapshot can be told as a change. */
export class KnownRows {
  /** @type {Map<string, Known>} */
  #sensors = new Map();

  /** @returns {Answer["counts"]} */
  counts() {
    const labels = [...this.#sensors.values()].map(({ label }) => label);
    const count = (/** @type {string} */ wanted) => labels.filter((label) => label === wanted).length;
    return {
      in_scope: labels.length,
      verified_match: 0,
      predicted_match: count("predicted-match"),
      unchecked: count("unchecked"),
      rejected: count("rejected"),
    };
  }

  /** @param {Omit<WatchChange, "type">} change */
  update({ candidates, rejected, left }) {
    for (const row of [...candidates, ...rejected]) this.#sensors.set(row.id, essence(row));
    for (const id of left) this.#sensors.delete(id);
  }

  /**
   * Takes in a new snapshot. If it is incomplete, nothing leaves: any sensor may have moved to a missing area.
   * @param {Answer} snapshot
   * @returns {WatchChange[]} one change, or none if nothing differs
   */
  replace(snapshot) {
    const listed = new Set([...snapshot.candidates, ...snapshot.rejected].map(({ id }) => id));
    const left = snapshot.complete ? [...this.#sensors.keys()].filter((id) => !listed.has(id)) : [];
    return this.news({ ...snapshot, left });
  }

  /**
   * Takes in rows, some of which may be known already.
   * @param {Omit<WatchChange, "type">} sent
   * @returns {WatchChange[]} one change, or none if nothing differs
   */
  news(sent) {
    const differs = (/** @type {Candidate | Rejected} */ row) =>
      !essence(row).unconfirmed && JSON.stringify(essence(row)) !== JSON.stringify(this.#sensors.get(row.id));
    const candidates = sent.candidates.filter(differs);
    const rejected = sent.rejected.filter(differs);
    const left = sent.left.filter((id) => this.#sensors.has(id));
    this.update({ candidates, rejected, left });
    return candidates.length + rejected.length + left.length > 0
      ? [{ type: "change", candidates, rejected, left }]
      : [];
  }
}

/**
 * @param {Partial<Candidate>} row
 * @returns {Known}
 */
export function essence({ label, reason, reading, lat, lon, distance_m, along_m }) {
  const meters = distance_m ?? along_m;
  return {
    label: label ?? "rejected",
    seq: reading?.seq,
    lat,
    lon,
    meters,
    unconfirmed: reason === "shard-unavailable",
  };
}
