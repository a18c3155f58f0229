package org.harbinger.lab.burn;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Positions;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.RouteArea;
import org.harbinger.client.Watch;
import org.harbinger.lab.evidence.WatchRecord;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.replay.SimServer;
import org.harbinger.lab.traffic.QueryPlaces;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;

/** Apps that watch the town through a whole simulated run, and show the judge every event. */
final class Watchers {
    private static final long TURN_NANOS = 61_000_000_000L;

    private final Replay replay;
    private final List<Query> queries;
    private final Deque<Watch> open = new ArrayDeque<>();
    private List<SimServer> servers = List.of();
    private int opened;

    private Watchers(Replay replay, List<Query> queries) {
        this.replay = replay;
        this.queries = queries;
    }

    /** Call it once the town is registered. */
    static void start(Replay replay, RandomGenerator random) {
        QueryPlaces places = new QueryPlaces(replay.world().city(), 0);
        Area.Circle near = places.circleNear(0, 100, 300, random);
        Area route = RouteArea.of(
                Positions.ofLonLat(near.lon() - 0.01, near.lat() - 0.005, near.lon() + 0.01, near.lat() + 0.005), 150);
        // With nothing rejected, every row shows its reading, so the checker can tell whether it is the newest.
        Query docks =
                Query.of("bike-dock", near, Range.atLeast(5), Mode.RELIABLE).withThresholds(0.9, 0);
        Query bays = Query.of("parking-bay", Area.EVERYWHERE, Range.atLeast(1), Mode.RELIABLE);
        Watchers watchers = new Watchers(
                replay,
                List.of(
                        docks,
                        bays.withMaxAgeSeconds(180),
                        docks.withArea(places.circleNear(0, 100, 300, random)),
                        bays.withArea(route).withThresholds(0.9, 0)));
        Loop loop = replay.client().loop();
        var _ = loop.repeat(1_000_000_000, watchers::followServers);
        var _ = loop.repeat(TURN_NANOS, watchers::replaceOldest);
    }

    /** Like the town's other apps, these are given the new list when the servers change. */
    private void followServers() {
        if (!servers.equals(replay.rig().servers())) {
            servers = List.copyOf(replay.rig().servers());
            queries.forEach(_ -> replaceOldest());
        }
    }

    /** So snapshots are taken in the middle of faults too, and join groups that are under way. */
    private void replaceOldest() {
        if (replay.rig().servers().isEmpty()) {
            return;
        }
        if (open.size() == queries.size()) {
            open.remove().close();
        }
        int number = opened++;
        Query query = queries.get(number % queries.size());
        Clock clock = replay.client().clock();
        long openedMillis = clock.wallMillis();
        long openedNanos = clock.monotonicNanos();
        open.add(replay.client()
                .watch(
                        query,
                        event -> replay.judge()
                                .watched(new WatchRecord(
                                        number, query, openedMillis, openedNanos, event, clock.wallMillis()))));
    }
}
