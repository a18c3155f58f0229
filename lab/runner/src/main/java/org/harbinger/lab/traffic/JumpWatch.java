package org.harbinger.lab.traffic;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.harbinger.api.Area;
import org.harbinger.api.Query;
import org.harbinger.field.world.City;
import org.harbinger.field.world.Jump;
import org.harbinger.lab.evidence.Geometry;

/**
 * Picks out the queries that reach a jumped sensor at the two moments that its targets name: just after the jump, and
 * as its kind's {@code max_age_s} runs out. A sample of the clients would ask too seldom to time them.
 */
final class JumpWatch {
    private static final long FIRST_MILLIS = 30_000;
    private static final long LATE_MILLIS = 60_000;

    private record Window(long fromMillis, long toMillis, int sensor) {}

    private final City city;
    private final PriorityQueue<Window> coming = new PriorityQueue<>(Comparator.comparingLong(Window::fromMillis));
    private final List<Window> open = new ArrayList<>();

    JumpWatch(City city) {
        this.city = city;
    }

    void add(Jump jump, long maxAgeMillis) {
        long dueMillis = jump.atMillis() + maxAgeMillis + LATE_MILLIS;
        coming.add(new Window(jump.atMillis(), jump.atMillis() + FIRST_MILLIS, jump.sensor()));
        coming.add(new Window(dueMillis, dueMillis + LATE_MILLIS, jump.sensor()));
    }

    /** Queries must come in order of time. */
    boolean picks(Query query, long atMillis) {
        while (!coming.isEmpty() && coming.element().fromMillis() <= atMillis) {
            open.add(coming.remove());
        }
        open.removeIf(window -> window.toMillis() <= atMillis);
        for (Window window : open) {
            int sensor = window.sensor();
            if (query.area() instanceof Area.Circle
                    && query.kind().equals(city.kindName(sensor))
                    && Geometry.metersOutside(query.area(), city.lat(sensor), city.lon(sensor)) < 0) {
                return true;
            }
        }
        return false;
    }
}
