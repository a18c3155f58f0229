package org.harbinger.core.search;

import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.SpareRows;
import org.harbinger.core.geo.Shape;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/** Answers a query from one shard in two steps: {@link #scope} finds and forecasts, {@link #label} labels. Any thread. */
public final class ShardSearch {
    /** A {@code top} scope ends once it holds this many more expected matches than were asked for. */
    private static final int SPARE_MATCHES = 3;

    /** What the forecasts know. */
    public interface Odds {
        /** The chance that each of some slots is in a range now, or NaN where there is no evidence. */
        void probabilities(int[] slots, int from, int to, Range range, long nowMillis, float[] out);

        /** When the newest reading was taken, history included, or {@link Long#MIN_VALUE}. */
        long lastReadMillis(int slot);

        boolean isStuck(int slot);
    }

    private final SensorTable table;
    private final Odds odds;
    private final EvidenceAge evidence;
    /** Where {@link #nearest} starts looking: about what recent searches needed. A race here is harmless. */
    private float reachMetersPerRootMatch = 30;

    public ShardSearch(SensorTable table, Odds odds) {
        this.table = table;
        this.odds = odds;
        this.evidence = new EvidenceAge(table, odds);
    }

    public EvidenceAge evidence() {
        return evidence;
    }

    /** The chance that answers would now state for one sensor. */
    public float probability(int slot, Range range, long nowMillis) {
        float[] probability = new float[1];
        odds.probabilities(new int[] {slot}, 0, 1, range, nowMillis, probability);
        return probability[0];
    }

    /** Fills {@code scope} with the sensors that the query concerns now, and their forecasts. */
    public void scope(Query query, long nowMillis, Scope scope) {
        if (query.mode() == Mode.TOP && query.area() instanceof Area.Circle circle) {
            nearest(query, circle, nowMillis, scope);
            return;
        }
        find(query.area(), table.change(), scope);
        forecast(query.range(), nowMillis, scope);
        if (query.mode() == Mode.TOP) {
            float[] p = scope.probabilities;
            scope.retain(i -> p[i] > 0);
            keepFirst(scope, query.limit() + SPARE_MATCHES, (a, b) -> tieById(Float.compare(p[b], p[a]), scope, a, b));
            sort(scope, 0, (a, b) -> tieById(Float.compare(p[b], p[a]), scope, a, b));
        }
    }

    /** Fills {@code scope} with the sensors in an area as of a change, without forecasts. */
    public void find(Area area, int change, Scope scope) {
        scope.size = 0;
        table.find(new Shape(area), change, scope);
    }

    /** As {@link #find}, but may leave out the sensors nearer than {@code holeMeters} to the circle's centre. */
    public void findBeyond(Area.Circle circle, double holeMeters, int change, Scope scope) {
        scope.size = 0;
        table.find(new Shape(circle, holeMeters), change, scope);
    }

    /** Fills {@code scope} with the sensors in an area now, with neither forecasts nor distances. */
    public void findUnmeasured(Area area, Scope scope) {
        scope.size = 0;
        table.findUnmeasured(new Shape(area), table.change(), scope);
    }

    public void forecast(Range range, long nowMillis, Scope scope) {
        scope.nowMillis = nowMillis;
        odds.probabilities(scope.slots, 0, scope.size, range, nowMillis, scope.probabilities);
    }

    /** Walks outward in growing rings, and forecasts no further than it must. */
    private void nearest(Query query, Area.Circle circle, long nowMillis, Scope scope) {
        int change = table.change();
        int wanted = query.limit() + SPARE_MATCHES;
        double reachMeters = Math.min(circle.radiusMeters(), reachMetersPerRootMatch * Math.sqrt(wanted));
        double searchedMeters = -1;
        double expected = 0;
        int likely = 0;
        scope.nowMillis = nowMillis;
        scope.size = 0;
        while (true) {
            int from = scope.size;
            table.find(new Shape(new Area.Circle(circle.lat(), circle.lon(), reachMeters)), change, scope);
            scope.dropWithin(from, searchedMeters);
            double[] meters = scope.distancesMeters;
            sort(scope, from, (a, b) -> tieById(Double.compare(meters[a], meters[b]), scope, a, b));
            for (int at = from; at < scope.size; ) {
                int end = Math.min(scope.size, at + wanted);
                odds.probabilities(scope.slots, at, end, query.range(), nowMillis, scope.probabilities);
                for (; at < end; at++) {
                    float p = scope.probabilities[at];
                    expected += p > 0 ? p : 0;
                    likely += p > 0.5f ? 1 : 0;
                    if (expected >= wanted && likely >= query.limit()) {
                        scope.size = at + 1;
                        float neededMeters = (float) Math.clamp(meters[at] / Math.sqrt(wanted), 1, 10_000);
                        reachMetersPerRootMatch += 0.1f * (neededMeters - reachMetersPerRootMatch);
                        return;
                    }
                }
            }
            if (reachMeters >= circle.radiusMeters()) {
                return;
            }
            searchedMeters = reachMeters;
            reachMeters = Math.min(circle.radiusMeters(), reachMeters * 1.7);
        }
    }

    /**
     * Labels a scope. For {@code top}, the rows are the first {@code limit} sensors that are verified or more likely
     * to match than not, and then, if those are too few, sensors whose forecast cannot rule them out.
     *
     * @param vouch null if this replica could not confirm that it is current: then every row is unchecked and has
     *     no reading
     */
    public Rows label(Query query, Scope scope, @Nullable Vouch vouch) {
        if (query.mode() == Mode.TOP) {
            return top(query, scope, vouch);
        }
        Rows rows = SpareRows.take(scope.size);
        for (int i = 0; i < scope.size; i++) {
            addRow(query, scope, i, vouch, rows);
        }
        return rows;
    }

    private Rows top(Query query, Scope scope, @Nullable Vouch vouch) {
        Rows rows = new Rows(Math.min(query.limit(), scope.size));
        float[] p = scope.probabilities;
        for (int i = 0; i < scope.size && rows.size() < query.limit(); i++) {
            int slot = scope.slots[i];
            boolean fresh = vouch != null && isFresh(slot, table.sentTickMillis(slot), vouch);
            if (fresh ? query.range().contains(table.value(slot)) : isLikely(query, p[i])) {
                addRow(query, scope, i, vouch, rows);
            }
        }
        for (int i = 0; i < scope.size && rows.size() < query.limit(); i++) {
            int slot = scope.slots[i];
            boolean fresh = vouch != null && isFresh(slot, table.sentTickMillis(slot), vouch);
            if (!fresh && !isLikely(query, p[i]) && !isTrusted(query, slot, ageMillis(slot, scope, vouch))) {
                addRow(query, scope, i, vouch, rows);
            }
        }
        return rows;
    }

    /** Whether {@code top} takes a sensor as a match on this forecast. Any other that it lists comes last. */
    public static boolean isLikely(Query query, float probability) {
        return (probability > 0.5f || probability >= query.confidence())
                && query.labelFor(probability) != Label.REJECTED;
    }

    /** The label of a sensor in the scope that has no fresh reading. */
    public Label forecastLabel(Query query, Scope scope, int i, Vouch vouch) {
        int slot = scope.slots[i];
        return isTrusted(query, slot, ageMillis(slot, scope, vouch))
                ? query.labelFor(scope.probabilities[i])
                : Label.UNCHECKED;
    }

    /** Whether a query may predict or reject a sensor on its forecast alone. */
    private boolean isTrusted(Query query, int slot, long ageMillis) {
        if (table.has(slot, SensorTable.OUT_OF_SERVICE)) {
            return true;
        }
        boolean onlyReadings = query.confidence() == 1 && query.waitMillis() > 0;
        return !onlyReadings
                && ageMillis <= evidence.limitMillis(slot, query)
                && !EvidenceAge.isSilent(table, slot)
                && !evidence.isStuck(slot);
    }

    private boolean isFresh(int slot, long sentTickMillis, Vouch vouch) {
        return vouch.covers(sentTickMillis) && !evidence.isStuck(slot);
    }

    private long ageMillis(int slot, Scope scope, @Nullable Vouch vouch) {
        return vouch == null
                ? evidence.ageMillis(slot, scope.nowMillis)
                : evidence.ageMillis(slot, scope.nowMillis, vouch);
    }

    private void addRow(Query query, Scope scope, int i, @Nullable Vouch vouch, Rows rows) {
        int slot = scope.slots[i];
        float probability = scope.probabilities[i];
        int row = table.addRow(slot, rows, Label.UNCHECKED, probability);
        long sentTickMillis = table.copyTo(slot, scope.distancesMeters[i], rows, row);
        long ageMillis = ageMillis(slot, scope, vouch);
        if (ageMillis != EvidenceAge.UNKNOWN_MILLIS) {
            rows.setAgeSeconds(row, (int) Math.min(Integer.MAX_VALUE, ageMillis / 1000));
        }
        if (vouch == null) {
            rows.setReading(row, Double.NaN, 0, 0);
            rows.setReason(row, Reason.SHARD_UNAVAILABLE);
            return;
        }
        boolean fresh = isFresh(slot, sentTickMillis, vouch);
        if (fresh && query.range().contains(rows.value(row))) {
            rows.setLabel(row, Label.VERIFIED_MATCH);
            rows.setVerifiedUntilNanos(row, vouch.untilNanos(sentTickMillis));
        } else if (fresh || isTrusted(query, slot, ageMillis)) {
            rows.setLabel(row, query.labelFor(probability));
        }
        if (rows.label(row) == Label.UNCHECKED) {
            rows.setReason(row, reason(query, slot, probability, ageMillis, vouch));
        }
    }

    /** What any replica can tell. The coordinator overrides it where the leader refused a read. */
    private Reason reason(Query query, int slot, float probability, long ageMillis, Vouch vouch) {
        if (table.misses(slot) > 0) {
            return Reason.NO_REPLY;
        }
        if (Float.isNaN(probability)) {
            return Reason.NO_MODEL;
        }
        if (table.has(slot, SensorTable.PAUSED) || !Ledger.allows(table.fullAtMillis(slot), vouch.tickMillis())) {
            return Reason.BUDGET;
        }
        // To a query that takes only verified matches, any reading that no leader vouches for is too old.
        boolean wanted = query.confidence() == 1
                ? !vouch.covers(table.sentTickMillis(slot))
                : ageMillis > evidence.limitMillis(slot, query);
        if (wanted && Ledger.isResting(table.sentTickMillis(slot), vouch.tickMillis())) {
            return Reason.BUDGET;
        }
        boolean unwaited = wanted || query.waitMillis() == 0 || table.has(slot, SensorTable.CHARGED);
        return unwaited ? Reason.NOT_WAITED : Reason.NOT_WORTH_A_READ;
    }

    /** Cuts a scope down to the {@code count} entries that come first in an order over its indexes, unsorted. */
    public static void keepFirst(Scope scope, int count, IntComparator order) {
        if (scope.size <= count) {
            return;
        }
        // Quickselect, with the middle entry as the pivot.
        int low = 0;
        int high = scope.size - 1;
        while (low < high) {
            scope.swap((low + high) >>> 1, high);
            int boundary = low;
            for (int i = low; i < high; i++) {
                if (order.compare(i, high) < 0) {
                    scope.swap(i, boundary++);
                }
            }
            scope.swap(boundary, high);
            if (boundary < count) {
                low = boundary + 1;
            } else {
                high = boundary - 1;
            }
        }
        scope.size = count;
    }

    private static void sort(Scope scope, int from, IntComparator order) {
        it.unimi.dsi.fastutil.Arrays.quickSort(from, scope.size, order, scope::swap);
    }

    private int tieById(int comparison, Scope scope, int a, int b) {
        return comparison != 0
                ? comparison
                : Arrays.compareUnsigned(table.idUtf8(scope.slots[a]), table.idUtf8(scope.slots[b]));
    }
}
