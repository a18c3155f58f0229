package org.harbinger.core.search;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.SensorGroup;

/**
 * The answer of {@code mode=groups}, made from a row for every sensor in scope. Shards only list their sensors, so a group may span any
 * number of them.
 *
 * @param best a row for each group, in the same order
 */
public record GroupedRows(List<SensorGroup> groups, Rows best) {
    /** The rows need their places and attributes. {@code disturbance} is by key, with the empty text for the sensors that have none. */
    public static GroupedRows of(Query query, Rows all, boolean complete, ToDoubleFunction<String> disturbance) {
        Comparator<SensorGroup> rank = query.area().hasDistances()
                ? Comparator.comparingDouble(SensorGroup::distanceMeters)
                : (one, other) -> TopOrder.likelierFirst(one.probability(), other.probability());
        float least = query.leastPredicted();
        List<SensorGroup> chosen =
                Membership.of(Membership.keyOf(query), all.size(), all::attributes).entrySet().stream()
                        .map(group -> summed(query, group.getKey(), group.getValue(), all, complete, (float)
                                disturbance.applyAsDouble(group.getKey())))
                        .filter(group -> !query.ranksGroups() || group.probability() >= least)
                        .sorted(rank.thenComparing(SensorGroup::key, Comparator.nullsLast(Comparator.naturalOrder())))
                        .limit(query.limit())
                        .toList();
        return new GroupedRows(
                IntStream.range(0, chosen.size())
                        .mapToObj(i -> chosen.get(i).with(chosen.get(i).counts(), i))
                        .toList(),
                all.select(chosen.stream().mapToInt(SensorGroup::best).toArray()));
    }

    private static SensorGroup summed(
            Query query, String key, IntList members, Rows all, boolean complete, float disturbance) {
        EnoughMatches enough = new EnoughMatches();
        // A missing shard may have any number of its sensors.
        enough.add(Double.NaN, complete ? 0 : query.atLeast());
        int[] byLabel = new int[Label.values().length];
        double expected = 0;
        int best = members.getInt(0);
        for (int i = 0; i < members.size(); i++) {
            int row = members.getInt(i);
            float probability = all.probability(row);
            enough.add(all.trustedChance(row), 1);
            expected += probability > 0 ? probability : 0;
            byLabel[all.labelOrdinal(row)]++;
            best = i > 0 && isSurer(all, row, best) ? row : best;
        }
        int central = central(members, all);
        return new SensorGroup(
                key.isEmpty() ? null : key,
                enough.probability(query.atLeast(), disturbance),
                expected,
                new Counts(byLabel[0], byLabel[1], byLabel[2], byLabel[3]),
                all.lat(central),
                all.lon(central),
                all.distanceMeters(central),
                best);
    }

    private static boolean isSurer(Rows all, int row, int other) {
        int order = Integer.compare(all.labelOrdinal(row), all.labelOrdinal(other));
        order = order != 0 ? order : TopOrder.likelierFirst(all.trustedChance(row), all.trustedChance(other));
        order = order != 0 ? order : Double.compare(all.distanceMeters(row), all.distanceMeters(other));
        return (order != 0 ? order : compareIds(all, row, other)) < 0;
    }

    private static int compareIds(Rows all, int row, int other) {
        return Arrays.compareUnsigned(
                all.idText(), all.idStart(row), all.idEnd(row), all.idText(), all.idStart(other), all.idEnd(other));
    }

    /** The sensor nearest to the middle of the group's bounding box. A middle itself could lie off the street, or outside the area. */
    private static int central(IntList members, Rows all) {
        int first = members.getInt(0);
        double south = 90;
        double north = -90;
        double west = 0;
        double east = 0;
        for (int i = 0; i < members.size(); i++) {
            int row = members.getInt(i);
            south = Math.min(south, all.lat(row));
            north = Math.max(north, all.lat(row));
            west = Math.min(west, degreesEast(all, first, row));
            east = Math.max(east, degreesEast(all, first, row));
        }
        double narrowing = StrictMath.cos(Math.toRadians((south + north) / 2));
        int central = first;
        long least = Long.MAX_VALUE;
        for (int i = 0; i < members.size(); i++) {
            int row = members.getInt(i);
            double x = (degreesEast(all, first, row) - (west + east) / 2) * narrowing;
            double y = all.lat(row) - (south + north) / 2;
            // In steps of about 10 cm, so that rounding does not pick between the two sensors of a pair.
            long apart = Math.round(1e6 * Math.sqrt(x * x + y * y));
            if (apart < least || (apart == least && compareIds(all, row, central) < 0)) {
                least = apart;
                central = row;
            }
        }
        return central;
    }

    private static double degreesEast(Rows all, int from, int row) {
        double east = all.lon(row) - all.lon(from);
        return east - 360 * Math.rint(east / 360);
    }
}
