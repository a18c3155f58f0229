package org.harbinger.index.watch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.KnownRows;
import org.harbinger.api.KnownRows.Difference;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.WatchEvent;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.geo.Shape;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * One watch. It picks what lies in its own area from the rows and differences of its {@link WatchGroup}, and so keeps next to
 * nothing itself. Confined to the group's loop, but for {@link #close} and {@link #deliver}.
 */
final class Watch {
    private static final long UNLOCATED_BYTES = 160;

    private final Query query;
    private final Area.Box bounds;
    private final Loop loop;
    private final Consumer<WatchEvent> listener;
    private volatile boolean closed;
    private boolean ended;

    /** Null if the group searches this very area. */
    private @Nullable Shape shape;

    /**
     * What it has sent, if its snapshot came from a search that was not settled. That may differ from what the group remembers of the
     * missing parts, so it is compared by itself until a search is. Nor does it take part in a {@link Replay}, whose readings may be
     * from before its request, and so older than its app has seen.
     */
    private @Nullable KnownRows sentApart;

    /** By id, the sensors that its group has lost, but that may only have moved to a missing part of its area. The app still has them. */
    private final Map<String, KnownRows.Known> unlocated = new TreeMap<>();

    private Counts counts = Counts.NONE;
    private List<Area.Box> saidMissing = List.of();
    private boolean saidSkipped;
    private OptionalLong demandedNanos = OptionalLong.empty();

    Watch(Query query, Loop loop, Consumer<WatchEvent> listener) {
        this.query = query;
        this.bounds = Cells.bounds(query.area());
        this.loop = loop;
        this.listener = listener;
    }

    Query query() {
        return query;
    }

    Area.Box bounds() {
        return bounds;
    }

    /** The loop of its connection. */
    Loop loop() {
        return loop;
    }

    int sensors() {
        return counts.inScope() - unlocated.size();
    }

    long heapBytes() {
        return UNLOCATED_BYTES * unlocated.size() + (sentApart == null ? 0 : sentApart.heapBytes());
    }

    /** Any thread. */
    void close() {
        closed = true;
    }

    void markEnded() {
        ended = true;
    }

    boolean isOver() {
        return ended || closed;
    }

    /** On the loop of its connection. */
    void deliver(WatchEvent event) {
        if (!closed) {
            listener.accept(event);
        }
    }

    /** Whether {@link StandingDemand} has searched for it after some moment. */
    boolean wasDemandedSince(long nanos) {
        return demandedNanos.isPresent() && demandedNanos.getAsLong() - nanos > 0;
    }

    void markDemanded(long nowNanos) {
        demandedNanos = OptionalLong.of(nowNanos);
    }

    /** Whether a sensor of its group is in its area. */
    boolean contains(double lat, double lon) {
        return shape == null || shape.contains(lat, lon);
    }

    /** Starts it from the whole scope of its group, which is {@code wider} than its own or the same. */
    WatchEvent.Snapshot snapshot(Answer whole, boolean isSettled, boolean wider) {
        shape = wider ? Shape.of(query.area()) : null;
        Rows own = ownRows(whole.rows());
        counts = own.counts();
        saidMissing = ownPartsOf(whole.missing());
        sentApart = isSettled ? null : new KnownRows(own);
        double expectedMatches = IntStream.range(0, own.size())
                .mapToDouble(own::probability)
                .filter(chance -> chance > 0)
                .sum();
        return new WatchEvent.Snapshot(
                new Answer(counts, expectedMatches, own, saidMissing.isEmpty(), saidMissing, null, whole.sentAtMillis())
                        .withForecastFor(whole.forecastForMillis())
                        .withExtras(whole.extras()));
    }

    /** Its own part of the differences that its group has just found, or null if it has none. */
    WatchEvent.@Nullable Change change(Answer found, boolean isSettled, List<Difference> differences) {
        boolean blind = !ownPartsOf(found.missing()).isEmpty();
        KnownRows apart = sentApart;
        if (apart == null) {
            return change(found.rows(), differences, blind);
        }
        // After a search that was not settled, a group fetches its whole scope until one is.
        sentApart = isSettled ? null : apart;
        Rows own = ownRows(found.rows());
        return change(own, apart.replace(own, found.missing()), blind);
    }

    /** Its own part of one step of a {@link Replay}, or null if it has none. No sensor leaves in that. */
    WatchEvent.@Nullable Change pastChange(Rows step, List<Difference> differences) {
        return takesReplays() ? change(step, differences, true) : null;
    }

    boolean takesReplays() {
        return sentApart == null;
    }

    /** Says that it may have skipped a change. Its next status follows at once. */
    WatchEvent.Status skipped(long wallMillis) {
        saidSkipped = true;
        return new WatchEvent.Status(counts, List.of(bounds), wallMillis, true);
    }

    private WatchEvent.@Nullable Change change(Rows rows, List<Difference> differences, boolean blind) {
        IntList changed = new IntArrayList(0);
        List<String> left = new ArrayList<>(0);
        for (Difference difference : differences) {
            KnownRows.Known before = difference.before();
            int row = difference.row();
            if (before == null && !unlocated.isEmpty()) {
                before = unlocated.remove(rows.id(row));
            } else if (before != null && row == KnownRows.GONE && contains(before.lat(), before.lon())) {
                unlocated.put(before.id(), before);
                continue;
            }
            boolean inside = row != KnownRows.GONE && contains(rows.lat(row), rows.lon(row));
            if (inside) {
                changed.add(row);
                counts = counts.plus(rows.label(row), 1);
            }
            if (before != null && contains(before.lat(), before.lon())) {
                counts = counts.plus(before.label(), -1);
                if (!inside) {
                    left.add(before.id());
                }
            }
        }
        if (!blind) {
            for (KnownRows.Known gone : unlocated.values()) {
                counts = counts.plus(gone.label(), -1);
                left.add(gone.id());
            }
            unlocated.clear();
        }
        return changed.isEmpty() && left.isEmpty() ? null : new WatchEvent.Change(copy(rows, changed), left);
    }

    /** Its status, if that is {@code due} or if what it lacks has changed. Otherwise null. */
    WatchEvent.@Nullable Status status(List<Area.Box> groupMissing, boolean due, long wallMillis) {
        List<Area.Box> missing = ownPartsOf(groupMissing);
        if (!due && !saidSkipped && missing.equals(saidMissing)) {
            return null;
        }
        saidSkipped = false;
        saidMissing = missing;
        return new WatchEvent.Status(counts, missing, wallMillis);
    }

    private Rows ownRows(Rows all) {
        IntList inside = new IntArrayList();
        for (int row = 0; row < all.size(); row++) {
            if (contains(all.lat(row), all.lon(row))) {
                inside.add(row);
            }
        }
        return copy(all, inside);
    }

    /** The copies have their distances from this watch's centre, or along its route. */
    private Rows copy(Rows source, IntList chosen) {
        Rows copies = new Rows(chosen.size());
        for (int i = 0; i < chosen.size(); i++) {
            int row = copies.add(source, chosen.getInt(i));
            if (shape != null) {
                double lat = copies.lat(row);
                double lon = copies.lon(row);
                copies.setPlace(row, lat, lon, shape.measure(lat, lon));
            }
        }
        return copies;
    }

    /** Neither a group's box nor any part of it crosses the antimeridian. */
    private List<Area.Box> ownPartsOf(List<Area.Box> missing) {
        Shape own = shape;
        return own == null || missing.isEmpty()
                ? missing
                : missing.stream()
                        .filter(box -> own.mayOverlap(box.south(), box.north(), box.west(), box.east()))
                        .toList();
    }
}
