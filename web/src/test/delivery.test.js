import assert from "node:assert/strict";
import { test } from "node:test";
import { Delivery, demoteExpired } from "../main/client/delivery.js";
import { QUERY, answer, dock } from "./answers.js";

test("a verification that has run out falls back on its forecast, and the counts follow", () => {
  const kept = answer([0.9, 0.5, 0.01, null].map((probability) => dock(1, 9, { probability, verified_until_ms: 100 })));
  assert.equal(demoteExpired(QUERY, kept, 99), false);
  assert.equal(demoteExpired(QUERY, kept, 100), true);
  assert.deepEqual(
    kept.candidates.map(({ label }) => label),
    ["predicted-match", "unchecked", "unchecked", "unchecked"],
  );
  assert.deepEqual(kept.counts, { in_scope: 4, verified_match: 0, predicted_match: 1, unchecked: 3, rejected: 0 });
});

test("no forecast is enough for a confidence of 1", () => {
  const kept = answer([dock(1, 9, { probability: 1, verified_until_ms: 0 })]);
  demoteExpired({ ...QUERY, confidence: 1 }, kept);
  assert.equal(kept.candidates[0].label, "unchecked");
});

for (const [value, label] of /** @type {const} */ ([
  [6, "verified-match"],
  [4, "unchecked"],
])) {
  test(`an overtaken answer shows the later reading of ${value} as ${label}`, () => {
    const delivery = new Delivery();
    const slow = delivery.begin();
    delivery.deliver(delivery.begin(), { ...QUERY, gte: 0 }, answer([dock(8, value)]));
    const [shown] = delivery.deliver(slow, QUERY, answer([dock(7, 9)])).candidates;
    assert.deepEqual([shown.reading?.seq, shown.reading?.value, shown.label], [8, value, label]);
  });
}

test("a verification falls back on its forecast only within the kind's max_age_s, or the query's", () => {
  /** @type {(kindMaxAgeS: number | undefined, max_age_s?: number) => string} */
  const after20s = (kind_max_age_s, max_age_s) => {
    const kept = answer([dock(1, 9, { probability: 0.99, verified_until_ms: 5000 })], { kind_max_age_s });
    demoteExpired({ ...QUERY, max_age_s }, kept, 20_000);
    return kept.candidates[0].label;
  };
  assert.deepEqual([after20s(20), after20s(19, 20)], ["predicted-match", "predicted-match"]);
  assert.deepEqual([after20s(19), after20s(20, 19), after20s(undefined)], ["unchecked", "unchecked", "unchecked"]);
});

test("with reject_below=0, an unlikely sensor whose verification has run out is unchecked", () => {
  const kept = answer([dock(1, 9, { probability: 0.01, verified_until_ms: 0 })]);
  demoteExpired({ ...QUERY, reject_below: 0 }, kept, 1);
  assert.equal(kept.candidates[0].label, "unchecked");
});

for (const [change, kind, earlier, later] of /** @type {const} */ ([
  ["has moved", QUERY.kind, {}, { lat: 1 }],
  ["has changed its kind", "air-monitor", {}, {}],
  ["may have moved", QUERY.kind, { lat: undefined }, { lat: undefined }],
])) {
  test(`an overtaken answer shows no reading of a sensor that ${change}`, () => {
    const delivery = new Delivery();
    const slow = delivery.begin();
    delivery.deliver(delivery.begin(), { ...QUERY, kind }, answer([dock(8, 19, later)]));
    const [shown] = delivery.deliver(slow, QUERY, answer([dock(7, 9, earlier)])).candidates;
    assert.deepEqual([shown.reading, shown.label], [undefined, "unchecked"]);
  });
}

test("with its memory full, it leaves out the readings that it cannot prove current", () => {
  const delivery = new Delivery(1);
  const slow = delivery.begin();
  delivery.deliver(delivery.begin(), QUERY, answer([dock(8, 9), dock(1, 9, { id: "other" })]));
  const [shown] = delivery.deliver(slow, QUERY, answer([dock(7, 9)])).candidates;
  assert.deepEqual([shown.reading, shown.label], [undefined, "unchecked"]);
  assert.equal(delivery.deliver(delivery.begin(), QUERY, answer([dock(8, 9)])).candidates[0].reading?.seq, 8);
});

test("no sequence number goes back, in whatever order requests end", () => {
  let seed = 7;
  /** @param {number} bound */
  const below = (bound) => (seed = (seed * 48_271) % 2_147_483_647) % bound;
  for (const memory of [1, 3, 100]) {
    const delivery = new Delivery(memory);
    const underWay = [];
    const highest = new Map();
    for (let step = 1; step < 5000; step++) {
      if (underWay.length < 1 + below(6)) {
        const docks = [0, 1, 2].map((offset) => dock(step, 9, { id: `d${offset * 3 + below(3)}` }));
        underWay.push({ ticket: delivery.begin(), sent: answer(docks) });
        continue;
      }
      const [{ ticket, sent }] = underWay.splice(below(underWay.length), 1);
      for (const { id, reading } of delivery.deliver(ticket, QUERY, sent).candidates) {
        assert.ok(reading || memory < 100, "a reading was dropped with memory to spare");
        assert.ok(!reading || reading.seq >= (highest.get(id) ?? 0), `${id} went back at step ${step}`);
        if (reading) highest.set(id, reading.seq);
      }
    }
  }
});

test("a later reading that may be a push does not verify", () => {
  const delivery = new Delivery();
  const slow = delivery.begin();
  delivery.deliver(delivery.begin(), QUERY, answer([dock(8, 19, { label: "predicted-match" })]));
  const [shown] = delivery.deliver(slow, QUERY, answer([dock(7, 9)])).candidates;
  assert.deepEqual([shown.reading?.value, shown.label], [19, "unchecked"]);
});

test("a group's counts lose their verified matches with its best row, and with those that are only counted", () => {
  const counts = () => ({ in_scope: 3, verified_match: 3, predicted_match: 0, unchecked: 0, rejected: 0 });
  const best = { id: "a", label: "verified-match", probability: 0.99, verified_until_ms: 3000 };
  const answer = /** @type {any} */ ({
    groups: [{ key: "b", counts: counts(), best }],
    counts: counts(),
    counted_until_ms: 2000,
    kind_max_age_s: 60,
  });
  demoteExpired({ kind: "k" }, answer, 2500);
  assert.deepEqual(answer.groups[0].counts, { ...counts(), verified_match: 1, unchecked: 2 });
  demoteExpired({ kind: "k" }, answer, 3000);
  assert.deepEqual(answer.groups[0].counts, { ...counts(), verified_match: 0, predicted_match: 1, unchecked: 2 });
  assert.deepEqual(answer.counts, answer.groups[0].counts);
});
