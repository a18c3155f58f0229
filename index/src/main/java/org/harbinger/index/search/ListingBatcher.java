package org.harbinger.index.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.SpareRows;
import org.harbinger.core.geo.Shape;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Lets a herd of listings, which differ only a little in their centres, share one fetch of rows from other servers. Each
 * window's batch is fetched as one circle around them all. That fetch begins after every member has arrived, so its rows
 * are as current as a member's own would be. Confined to its loop. See journal/herds-across-shards.md.
 */
final class ListingBatcher {
    private static final long WINDOW_NANOS = 50_000_000;

    /** More like listings than this in one window make a herd. */
    private static final int MOST_ALONE = 4;

    /** Centres are alike if they lie in one square of a grid with this many to the radius. */
    private static final int SQUARES_PER_RADIUS = 3;

    /** Far more than the rounding of any distance. */
    private static final double SLACK_METERS = 1;

    private record Key(String app, Query centredOnOrigin, long row, long column) {}

    private static final class Window {
        final List<Area.Circle> members = new ArrayList<>();
        final CompletableFuture<Answer> answer = new CompletableFuture<>();
        int mayGoAlone;
    }

    private final Loop loop;
    private final BiFunction<Query, String, CompletableFuture<Answer>> fetch;
    private final Map<Key, Window> windows = new HashMap<>();

    /** {@code fetch} lists a query for an app on the loop. It must read no sensor and count no demand. */
    ListingBatcher(Loop loop, BiFunction<Query, String, CompletableFuture<Answer>> fetch) {
        this.loop = loop;
        this.fetch = fetch;
    }

    /** The first page of a listing whose area covers this one's, or null if there is no herd to join. */
    @Nullable
    CompletableFuture<Answer> join(Query query, String app) {
        if (!(query.area() instanceof Area.Circle circle) || query.later() != null) {
            return null;
        }
        double squareDegrees = Math.toDegrees(circle.radiusMeters() / Area.EARTH_RADIUS_METERS) / SQUARES_PER_RADIUS;
        Key key = new Key(
                app,
                query.withArea(new Area.Circle(0, 0, circle.radiusMeters()))
                        .withLimit(Query.MAX_LIMIT)
                        .withWaitMillis(Math.min(query.waitMillis(), 1)),
                (long) Math.floor(circle.lat() / squareDegrees),
                (long) Math.floor(circle.lon() / squareDegrees));
        Window window = windows.get(key);
        if (window == null) {
            window = open(key);
            window.mayGoAlone = MOST_ALONE;
        }
        if (window.mayGoAlone > 0) {
            window.mayGoAlone--;
            return null;
        }
        window.members.add(circle);
        return window.answer;
    }

    private Window open(Key key) {
        Window window = new Window();
        windows.put(key, window);
        loop.schedule(WINDOW_NANOS, () -> close(key, window));
        return window;
    }

    private void close(Key key, Window window) {
        windows.remove(key);
        if (window.members.size() > 1) {
            open(key);
        }
        if (window.members.isEmpty()) {
            return;
        }
        fetch.apply(key.centredOnOrigin.withArea(around(window.members)), key.app)
                .whenComplete((answer, failure) -> {
                    if (failure == null) {
                        window.answer.complete(answer);
                    } else {
                        window.answer.completeExceptionally(failure);
                    }
                });
    }

    private static Area.Circle around(List<Area.Circle> circles) {
        Area.Circle first = circles.getFirst();
        Shape earth = Shape.of(new Area.Circle(first.lat(), first.lon(), Double.MAX_VALUE));
        double farthestMeters = 0;
        for (Area.Circle circle : circles) {
            farthestMeters = Math.max(farthestMeters, earth.measure(circle.lat(), circle.lon()));
        }
        return new Area.Circle(first.lat(), first.lon(), first.radiusMeters() + farthestMeters + SLACK_METERS);
    }

    /** Copies of the rows that lie in an area, with their distances in it. */
    static Rows within(Area area, Rows shared) {
        Shape shape = Shape.of(area);
        Rows own = SpareRows.take(shared.size());
        for (int row = 0; row < shared.size(); row++) {
            double meters = shape.measure(shared.lat(row), shared.lon(row));
            if (meters >= 0) {
                own.setPlace(own.add(shared, row), shared.lat(row), shared.lon(row), meters);
            }
        }
        return own;
    }
}
