package org.harbinger.core.plan;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.harbinger.api.Query;
import org.harbinger.core.search.EnoughMatches;
import org.harbinger.core.search.Membership;
import org.harbinger.core.search.Scope;
import org.harbinger.core.table.SensorTable;

/**
 * The stakes of a {@code mode=groups} query. Its weight is spread over the groups that decide its answer, and a sensor's part in that is
 * the chance that it <em>tips</em> its group: that exactly one match too few is found among the others. So a group that is sure without
 * a sensor does not have it read. A group that spans shards is valued by each part alone. See journal/groups.md.
 */
final class GroupStakes {
    /**
     * Every sensor of a deciding group keeps this much of the stake that a listing would give it. So its evidence is renewed, and it is
     * known when the sensors that make its group sure are taken.
     */
    private static final float LEAST_SHARE = 0.4f;

    /** Where more matches than this are needed, no one sensor is likely to tip a group, and all have the same stake. */
    private static final int MOST_EXACT = 32;

    private GroupStakes() {}

    /** For each entry of the scope, as a multiple of the stake that it would have in a listing. */
    static float[] of(Query query, Scope scope, SensorTable table) {
        List<IntList> groups =
                deciding(query, scope, Membership.of(query, scope, table).values());
        float weight = (float) scope.size() / Math.max(1, groups.size());
        float[] shares = new float[scope.size()];
        for (IntList members : groups) {
            double[] tips = tips(query.atLeast(), members, scope.probabilities());
            for (int i = 0; i < members.size(); i++) {
                shares[members.getInt(i)] = Math.max(LEAST_SHARE, weight * (float) tips[i]);
            }
        }
        return shares;
    }

    /** The share of the deciding groups that should have enough matches. Their errors are judged against it. */
    static float expectedShare(Query query, Scope scope, SensorTable table) {
        return (float) deciding(query, scope, Membership.of(query, scope, table).values()).stream()
                .mapToDouble(members -> Stakes.known(chance(query, members, scope)))
                .average()
                .orElse(0);
    }

    /** All groups, or those that rank no later than the last that will be listed. */
    private static List<IntList> deciding(Query query, Scope scope, Collection<IntList> all) {
        if (!query.ranksGroups()) {
            return List.copyOf(all);
        }
        record Ranked(IntList members, double rank) {}
        List<Ranked> ranked = new ArrayList<>(all.size());
        for (IntList members : all) {
            double meters = 0;
            for (int i = 0; i < members.size(); i++) {
                meters += scope.distancesMeters()[members.getInt(i)];
            }
            ranked.add(new Ranked(
                    members,
                    query.area().hasDistances()
                            ? meters / members.size()
                            : -Stakes.known(chance(query, members, scope))));
        }
        ranked.sort(Comparator.comparingDouble(Ranked::rank));
        List<IntList> deciding = new ArrayList<>();
        for (int i = 0, listed = 0; i < ranked.size() && listed < query.limit(); i++) {
            deciding.add(ranked.get(i).members());
            listed += chance(query, deciding.getLast(), scope) >= query.leastPredicted() ? 1 : 0;
        }
        return deciding;
    }

    private static float chance(Query query, IntList members, Scope scope) {
        EnoughMatches enough = new EnoughMatches();
        members.forEach((int i) -> enough.add(scope.probabilities()[i], 1));
        return enough.probability(query.atLeast(), 0);
    }

    /** For each member, the chance that exactly {@code atLeast - 1} of the others match. */
    static double[] tips(int atLeast, IntList members, float[] chances) {
        int size = members.size();
        double[] tips = new double[size];
        if (atLeast > MOST_EXACT) {
            Arrays.fill(tips, 1.0 / size);
            return tips;
        }
        // Row i has the chance of each number of matches among the members from i on.
        double[] later = new double[(size + 1) * atLeast];
        later[size * atLeast] = 1;
        for (int i = size - 1; i >= 0; i--) {
            System.arraycopy(later, (i + 1) * atLeast, later, i * atLeast, atLeast);
            addSensor(later, i * atLeast, atLeast, chances[members.getInt(i)]);
        }
        double[] earlier = new double[atLeast];
        earlier[0] = 1;
        for (int i = 0; i < size; i++) {
            for (int count = 0; count < atLeast; count++) {
                tips[i] += earlier[count] * later[(i + 2) * atLeast - 1 - count];
            }
            addSensor(earlier, 0, atLeast, chances[members.getInt(i)]);
        }
        return tips;
    }

    /** As in the answer, a sensor with no evidence is no match. */
    private static void addSensor(double[] counts, int from, int length, float chance) {
        double p = Float.isNaN(chance) ? 0 : chance;
        for (int at = from + length - 1; at >= from; at--) {
            counts[at] = counts[at] * (1 - p) + (at > from ? counts[at - 1] * p : 0);
        }
    }
}
