package org.harbinger.api;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The label, reading and place that a watch last reported for each sensor. It takes in newer rows and says how they differ.
 * Servers use it to make their events, and the Java client to carry on after a failure. Not thread-safe.
 */
public final class KnownRows {
    /** The {@link Difference#row} of a sensor that is no longer in scope. */
    public static final int GONE = -1;

    /** How a sensor was last reported. */
    public record Known(String id, Label label, double lat, double lon) {}

    /**
     * One sensor that differs.
     *
     * @param before null if it is new
     * @param row its index among the newer rows, or {@link #GONE}
     */
    public record Difference(@Nullable Known before, int row) {}

    /** A sensor's last label, and the highest number that it has been reported with. A later row may have left its reading out. */
    public record Sent(Label label, long highestSeq) {}

    private Rows rows = new Rows(0);
    private long[] highestSeqs = {};

    /** For each row, the hash of its id above its index, in rising order. A map of strings would take ten times the memory. */
    private long[] byId = {};

    /** Starts from a copy of a snapshot's rows. */
    public KnownRows(Rows snapshot) {
        rebuild(new BitSet(), snapshot, IntStream.range(0, snapshot.size()).toArray());
    }

    public Counts counts() {
        return rows.counts();
    }

    public long heapBytes() {
        return rows.heapBytes() + 2L * Long.BYTES * byId.length;
    }

    /** What is known of the sensor in one of some other rows, or null if it is new. */
    public @Nullable Sent sent(Rows others, int row) {
        int known = find(others, row);
        return known == GONE ? null : new Sent(rows.label(known), highestSeqs[known]);
    }

    /**
     * Takes in the whole scope. Inside the {@code missing} areas, a sensor that is absent, or is listed only by a replica that
     * is not current, stays as it was known.
     */
    public List<Difference> replace(Rows newer, List<Area.Box> missing) {
        BitSet gone = new BitSet();
        gone.set(0, rows.size());
        if (!missing.isEmpty()) {
            IntStream.range(0, rows.size()).filter(row -> mayBeIn(missing, row)).forEach(gone::clear);
        }
        return merge(newer, gone);
    }

    /** Takes in some sensors, and the ids of those that have left the scope. */
    public List<Difference> update(Rows newer, List<String> left) {
        BitSet gone = new BitSet(0);
        if (!left.isEmpty()) {
            Rows ids = new Rows(left.size());
            left.stream()
                    .mapToInt(id -> find(ids, ids.add(id.getBytes(StandardCharsets.UTF_8), Label.UNCHECKED, 0)))
                    .filter(row -> row != GONE)
                    .forEach(gone::set);
        }
        return merge(newer, gone);
    }

    /** Of the rows in {@code gone}, those that the newer ones confirm stay. */
    private List<Difference> merge(Rows newer, BitSet gone) {
        List<Difference> differences = new ArrayList<>();
        boolean anyNew = false;
        int known = GONE;
        for (int row = 0; row < newer.size(); row++) {
            // The same search finds its sensors in the same order, so the next known row is nearly always the one.
            known = known + 1 < rows.size() && hasIdOf(known + 1, newer, row) ? known + 1 : find(newer, row);
            if (isUnconfirmed(newer, row)) {
                continue;
            }
            if (known != GONE) {
                gone.clear(known);
            }
            if (known == GONE) {
                anyNew = true;
                differences.add(new Difference(null, row));
            } else if (differs(known, newer, row)) {
                differences.add(new Difference(known(known), row));
                overwrite(known, newer, row);
            }
        }
        if (anyNew || !gone.isEmpty()) {
            int[] added = differences.stream()
                    .filter(each -> each.before() == null)
                    .mapToInt(Difference::row)
                    .toArray();
            gone.stream().forEach(row -> differences.add(new Difference(known(row), GONE)));
            rebuild(gone, newer, added);
        }
        return differences;
    }

    private boolean differs(int known, Rows newer, int row) {
        return rows.labelOrdinal(known) != newer.labelOrdinal(row)
                || rows.seq(known) != newer.seq(row)
                || Double.compare(rows.lat(known), newer.lat(row)) != 0
                || Double.compare(rows.lon(known), newer.lon(row)) != 0
                || (Double.isNaN(newer.lat(row) + newer.lon(row))
                        && Double.compare(rows.distanceMeters(known), newer.distanceMeters(row)) != 0)
                || isUnconfirmed(rows, known);
    }

    private static boolean isUnconfirmed(Rows some, int row) {
        return some.label(row) == Label.UNCHECKED && some.reason(row) == Reason.SHARD_UNAVAILABLE;
    }

    private void overwrite(int known, Rows newer, int row) {
        highestSeqs[known] = Math.max(highestSeqs[known], newer.seq(row));
        rows.setLabel(known, newer.label(row));
        rows.setReason(known, newer.reason(row));
        rows.setReading(known, newer.value(row), newer.seq(row), newer.takenAtMillis(row));
        rows.setPlace(known, newer.lat(row), newer.lon(row), newer.distanceMeters(row));
    }

    private Known known(int row) {
        return new Known(rows.id(row), rows.label(row), rows.lat(row), rows.lon(row));
    }

    /** A row that came without its place may be anywhere. */
    private boolean mayBeIn(List<Area.Box> boxes, int row) {
        double lat = rows.lat(row);
        double lon = rows.lon(row);
        return Double.isNaN(lat + lon)
                || boxes.stream()
                        .filter(box -> box.south() <= lat && lat <= box.north())
                        .anyMatch(box -> box.west() <= box.east()
                                ? box.west() <= lon && lon <= box.east()
                                : box.west() <= lon || lon <= box.east());
    }

    private void rebuild(BitSet gone, Rows source, int[] added) {
        long[] seqs = new long[rows.size() - gone.cardinality() + added.length];
        Rows next = new Rows(seqs.length);
        for (int row = gone.nextClearBit(0); row < rows.size(); row = gone.nextClearBit(row + 1)) {
            seqs[next.add(rows, row)] = highestSeqs[row];
        }
        for (int row : added) {
            seqs[next.add(source, row)] = source.seq(row);
        }
        rows = next;
        highestSeqs = seqs;
        byId = new long[next.size()];
        Arrays.setAll(byId, row -> hashOfId(next, row) << Integer.SIZE | row);
        Arrays.sort(byId);
    }

    /** The known row with the id of one of some other rows, or {@link #GONE}. */
    private int find(Rows others, int row) {
        long hash = hashOfId(others, row);
        int found = Arrays.binarySearch(byId, hash << Integer.SIZE);
        for (int at = found < 0 ? ~found : found; at < byId.length && byId[at] >> Integer.SIZE == hash; at++) {
            if (hasIdOf((int) byId[at], others, row)) {
                return (int) byId[at];
            }
        }
        return GONE;
    }

    private boolean hasIdOf(int known, Rows others, int row) {
        return Arrays.equals(rows.idUtf8(known), others.idUtf8(row));
    }

    private static long hashOfId(Rows some, int row) {
        return Arrays.hashCode(some.idUtf8(row));
    }
}
