package org.harbinger.core.search;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.SpareRows;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.table.RowReader;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/** Labels one scope. Every mode's labels come from {@link #judge}. */
final class Labeller {
    private final SensorTable table;
    private final EvidenceAge evidence;
    private final Query query;
    private final Scope scope;
    private final @Nullable Vouch vouch;
    private final RowReader sensor;
    private final boolean onlyReadings;
    private final boolean withTexts;

    // Of the sensor last judged.
    private long ageMillis;
    private boolean fresh;
    /** Whether its forecast may predict or reject it. */
    private boolean trusted;

    Labeller(SensorTable table, EvidenceAge evidence, Query query, Scope scope, @Nullable Vouch vouch) {
        this.table = table;
        this.evidence = evidence;
        this.query = query;
        this.scope = scope;
        this.vouch = vouch;
        this.sensor = table.reader();
        this.onlyReadings = ShardSearch.takesOnlyReadings(query);
        this.withTexts = query.projection().hasTexts();
    }

    Rows rows() {
        if (query.mode() == Mode.TOP) {
            return top();
        }
        Rows rows = SpareRows.take(scope.size);
        for (int i = 0; i < scope.size; i++) {
            addRow(i, judge(i), rows);
        }
        return rows;
    }

    private Rows top() {
        Rows rows = new Rows(Math.min(query.limit(), scope.size));
        IntList inDoubt = new IntArrayList();
        int likelyInDoubt = 0;
        for (int i = 0; i < scope.size && rows.size() < query.limit(); i++) {
            Label label = judge(i);
            float probability = scope.probabilities[i];
            if (fresh ? label == Label.VERIFIED_MATCH : ShardSearch.isLikely(query, probability)) {
                if (onlyReadings
                        && label == Label.UNCHECKED
                        && vouch != null
                        && ShardSearch.givesWay(query, reason(scope.slots[i], probability, vouch))) {
                    inDoubt.add(likelyInDoubt++, i);
                } else {
                    addRow(i, label, rows);
                }
            } else if (!trusted) {
                inDoubt.add(i);
            }
        }
        for (int next = 0; next < inDoubt.size() && rows.size() < query.limit(); next++) {
            Label label = judge(inDoubt.getInt(next));
            if (label != Label.REJECTED) {
                addRow(inDoubt.getInt(next), label, rows);
            }
        }
        return rows;
    }

    Counts counts(long verifiedThroughNanos) {
        int[] byLabel = new int[Label.values().length];
        for (int i = 0; i < scope.size; i++) {
            Label label = judge(i);
            if (label == Label.VERIFIED_MATCH && vouch != null) {
                long leftNanos = vouch.untilNanos(sensor.sentTickMillis()) - verifiedThroughNanos;
                label = leftNanos > 0 ? label : query.labelOnExpiry(scope.probabilities[i], -leftNanos);
            }
            byLabel[label.ordinal()]++;
        }
        return new Counts(byLabel[0], byLabel[1], byLabel[2], byLabel[3]);
    }

    private Label judge(int i) {
        int slot = scope.slots[i];
        sensor.read(slot);
        boolean stuck = evidence.isStuck(slot);
        ageMillis = evidence.ageMillis(slot, scope.nowMillis, sensor, vouch);
        fresh = vouch != null && vouch.covers(sensor.sentTickMillis()) && !stuck;
        trusted = fresh
                || sensor.has(SensorTable.OUT_OF_SERVICE)
                || (!onlyReadings && !stuck && !EvidenceAge.isSilent(sensor.misses()) && isRecent(slot));
        if (fresh && query.range().contains(sensor.value())) {
            return Label.VERIFIED_MATCH;
        }
        return trusted && vouch != null ? query.labelFor(scope.probabilities[i]) : Label.UNCHECKED;
    }

    private boolean isRecent(int slot) {
        return evidence.allows(slot, query, ageMillis);
    }

    private void addRow(int i, Label label, Rows rows) {
        int slot = scope.slots[i];
        int row = sensor.addTo(rows, label, scope.probabilities[i], scope.distancesMeters[i]);
        if (ageMillis != EvidenceAge.UNKNOWN_MILLIS) {
            rows.setAgeSeconds(row, (int) Math.min(Integer.MAX_VALUE, ageMillis / 1000));
        }
        if (withTexts) {
            rows.setTexts(row, table.nameUtf8(slot), table.attributes(slot));
        }
        if (vouch == null) {
            rows.setReading(row, Double.NaN, 0, 0);
            rows.setReason(row, Reason.SHARD_UNAVAILABLE);
        } else if (label == Label.VERIFIED_MATCH) {
            rows.setVerifiedUntilNanos(row, vouch.untilNanos(sensor.sentTickMillis()));
        } else if (label == Label.UNCHECKED) {
            rows.setReason(row, reason(slot, scope.probabilities[i], vouch));
        }
    }

    /** What any replica can tell. The coordinator overrides it where the leader refused a read. */
    private Reason reason(int slot, float probability, Vouch time) {
        if (sensor.misses() > 0 || sensor.has(SensorTable.CUT_OFF)) {
            return Reason.NO_REPLY;
        }
        Reason refusal = scope.refusals.get(slot);
        if (refusal != null) {
            return refusal;
        }
        if (Float.isNaN(probability)) {
            return Reason.NO_MODEL;
        }
        if (sensor.has(SensorTable.PAUSED) || !Ledger.allows(table.fullAtMillis(slot), time.tickMillis())) {
            return Reason.BUDGET;
        }
        // To a query that takes only verified matches, any reading that no leader vouches for is too old.
        boolean wanted = query.confidence() == 1 ? !time.covers(sensor.sentTickMillis()) : !isRecent(slot);
        if (wanted && Ledger.isResting(sensor.sentTickMillis(), time.tickMillis())) {
            return Reason.BUDGET;
        }
        boolean unwaited = wanted || query.waitMillis() == 0 || sensor.has(SensorTable.CHARGED);
        return unwaited ? Reason.NOT_WAITED : Reason.NOT_WORTH_A_READ;
    }
}
