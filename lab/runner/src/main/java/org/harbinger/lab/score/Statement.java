package org.harbinger.lab.score;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.ReceivedPage;
import org.harbinger.lab.evidence.Roster;

/** What one answer, over all its pages, says of each sensor. A failed or late answer says nothing. */
final class Statement {
    static final int ABSENT = -1;

    private final Int2IntOpenHashMap entries;
    private final int[] sensors;
    private final Label[] labels;
    private final float[] probabilities;
    private final long[] sentMillis;
    private final long[] takenAtMillis;
    private final IntArrayList claims = new IntArrayList();
    private final boolean[] claimed;
    private final long firstSentMillis;
    private int size;

    Statement(QueryRecord exchange, Roster roster) {
        List<ReceivedPage> pages = exchange.isAnswered() ? exchange.pages() : List.of();
        int rows = pages.stream().mapToInt(page -> page.answer().rows().size()).sum();
        entries = new Int2IntOpenHashMap(rows);
        entries.defaultReturnValue(ABSENT);
        sensors = new int[rows];
        labels = new Label[rows];
        probabilities = new float[rows];
        sentMillis = new long[rows];
        takenAtMillis = new long[rows];
        claimed = new boolean[rows];
        firstSentMillis =
                pages.isEmpty() ? exchange.plannedMillis() : pages.getFirst().sentMillis();
        Query query = exchange.request().query();
        // Rows of a top answer are in rank order, and claiming more than were asked for earns nothing.
        int mostClaims = query.mode().isRanked() ? query.limit() : Integer.MAX_VALUE;
        for (ReceivedPage page : pages) {
            add(page, roster.resolve(page.answer().rows()), mostClaims);
        }
    }

    private void add(ReceivedPage page, int[] indexes, int mostClaims) {
        Rows rows = page.answer().rows();
        for (int row = 0; row < indexes.length; row++) {
            if (indexes[row] < 0 || entries.putIfAbsent(indexes[row], size) != ABSENT) {
                continue;
            }
            Label label = rows.label(row);
            sensors[size] = indexes[row];
            labels[size] = label;
            probabilities[size] = label == Label.VERIFIED_MATCH ? 1 : rows.probability(row);
            sentMillis[size] = page.sentMillis();
            takenAtMillis[size] = rows.hasReading(row) ? rows.takenAtMillis(row) : Long.MIN_VALUE;
            boolean claim = label == Label.UNCHECKED ? probabilities[size] > 0.5f : label != Label.REJECTED;
            if (claim && claims.size() < mostClaims) {
                claims.add(size);
                claimed[size] = true;
            }
            size++;
        }
    }

    int size() {
        return size;
    }

    /** The sensor's entry, or {@link #ABSENT}. */
    int entryOf(int sensor) {
        return entries.get(sensor);
    }

    int[] claimedEntries() {
        return claims.toIntArray();
    }

    int sensor(int entry) {
        return sensors[entry];
    }

    Label label(int entry) {
        return labels[entry];
    }

    /** The stated chance of a match; NaN if there is none. */
    float probability(int entry) {
        return entry == ABSENT ? Float.NaN : probabilities[entry];
    }

    boolean isClaimed(int entry) {
        return entry != ABSENT && claimed[entry];
    }

    boolean showsReadingSince(int entry, long timeMillis) {
        return takenAtMillis[entry] >= timeMillis;
    }

    /** The moment at which the entry is judged. */
    long sentMillis(int entry) {
        return entry == ABSENT ? firstSentMillis : sentMillis[entry];
    }
}
