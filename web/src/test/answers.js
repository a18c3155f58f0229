/** @import { Answer, Candidate } from "../main/client/types.js" */

export const QUERY = { kind: "bike-dock", gte: 5, wait_ms: 0 };

/**
 * A dock that is verified for an hour, unless `changes` says otherwise.
 * @param {number} seq
 * @param {number} value
 * @param {Partial<Candidate>} [changes]
 * @returns {Candidate}
 */
export function dock(seq, value, changes) {
  const reading = { value, seq, taken_at: "2027-01-04T08:00:00.000Z" };
  const verified = { verified_for_ms: 3_600_000, verified_until_ms: Infinity };
  return { id: "d", label: "verified-match", probability: 0.5, lat: 0, lon: 0, reading, ...verified, ...changes };
}

/**
 * @param {Candidate[]} verified
 * @param {Partial<Answer>} [changes]
 * @returns {Answer}
 */
export function answer(verified, changes) {
  const { length } = verified;
  return {
    candidates: verified,
    rejected: [],
    counts: { in_scope: length, verified_match: length, predicted_match: 0, unchecked: 0, rejected: 0 },
    kind_max_age_s: 3600,
    complete: true,
    missing: [],
    next: null,
    expected_matches: length,
    sent_at: "2027-01-04T08:00:01.000Z",
    ...changes,
  };
}
