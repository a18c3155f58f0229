package org.harbinger.core.geo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.harbinger.api.Area;
import org.harbinger.api.Positions;
import org.harbinger.api.RouteArea;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Threads share what is worked out for a shape. Here two of them meet each new route at the same moment. */
@Tag("fast")
class SharedShapesTest {
    private static final int ROUTES = 20_000;

    @Test
    void everyThreadFindsTheShardAtTheEndOfARoute() throws Exception {
        assertOnTwoThreads((route, end) -> {
            long cell = Cells.of(end.lat(), end.lon());
            return new Cells.Footprint(route).touches(cell, cell + 1);
        });
    }

    @Test
    void everyThreadGetsBoundsThatHoldTheWholeRoute() throws Exception {
        assertOnTwoThreads((route, end) -> Cells.bounds(route).east() >= end.lon());
    }

    private static void assertOnTwoThreads(BiPredicate<Area, Area.Point> reachesItsEnd) throws Exception {
        AtomicInteger turns = new AtomicInteger();
        Callable<Integer> countMisses = () -> {
            int misses = 0;
            for (int n = 0; n < ROUTES; n = turns.incrementAndGet() / 4) {
                double lat = 40 + n * 1e-4;
                Area route = RouteArea.of(Positions.ofLonLat(1, lat, 1.01, lat, 1.02, lat, 1.03, lat, 2, lat), 50);
                misses += reachesItsEnd.test(route, new Area.Point(lat, 2)) ? 0 : 1;
            }
            return misses;
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
            for (Future<Integer> misses : threads.invokeAll(List.of(countMisses, countMisses))) {
                assertThat(misses.get()).isZero();
            }
        }
    }
}
