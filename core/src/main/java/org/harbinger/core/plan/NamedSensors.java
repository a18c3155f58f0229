package org.harbinger.core.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.DrawnArea;
import org.harbinger.api.Query;
import org.harbinger.core.search.Scope;
import org.harbinger.core.table.SensorTable;

/**
 * The sample of a polygon, a route or a search by id names the sensors in its scope, and leaves the shape out. A shape can take 160 kB of a
 * shard's log, and every replica would search it again on the loop that runs Raft. A simplified one would count sensors outside as demand.
 */
final class NamedSensors {
    /** What a name costs, in {@link Sampler}'s visits. It keeps a replica's names to about 2,000 a second. */
    static final int VISITS_PER_NAME = 3;

    private static final int MOST_NAMES = 2_000;

    private NamedSensors() {}

    /** How many sensors the sample of a query names. */
    static int count(Query query, Scope scope) {
        return scope.isNamed() || query.area() instanceof DrawnArea ? Math.min(scope.size(), MOST_NAMES) : 0;
    }

    /**
     * Of a scope that is too large, it names a run that starts at random. Each sensor's stake is then larger by as much as
     * its chance to be named is smaller. In {@code top} only the first matter.
     */
    static List<String> ids(Query query, Scope scope, SensorTable table, long luck) {
        int count = count(query, scope);
        int first = first(query, scope, luck);
        List<String> ids = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            ids.add(table.id(scope.slots()[(first + i) % scope.size()]));
        }
        return ids;
    }

    private static int first(Query query, Scope scope, long luck) {
        return query.mode().isRanked() ? 0 : Math.floorMod(luck, scope.size());
    }

    /** How far along a route the named sensors are. Only a query with slack, or for the nearest groups, needs more than their order. */
    static List<Float> alongMeters(Query query, Scope scope, long luck) {
        if (query.slackMeters() == 0 && !query.ranksGroups()) {
            return List.of();
        }
        return IntStream.range(0, count(query, scope))
                .mapToObj(i -> (float) scope.distancesMeters()[(first(query, scope, luck) + i) % scope.size()])
                .toList();
    }

    /** The area that a sample has. For a drawn one it is the anchor alone, in a shape that ranks sensors in the same way. */
    static Area sampled(Area area) {
        return area.match(circle -> circle, box -> box, everywhere -> everywhere, NamedSensors::anchorOf);
    }

    private static Area anchorOf(DrawnArea area) {
        Area.Point at = area.anchor();
        return area.hasDistances()
                ? new Area.Circle(at.lat(), at.lon(), 0)
                : new Area.Box(at.lon(), at.lat(), at.lon(), at.lat());
    }
}
