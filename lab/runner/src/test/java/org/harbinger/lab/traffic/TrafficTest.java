package org.harbinger.lab.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.harbinger.api.Mode;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.City;
import org.harbinger.lab.evidence.PlannedQuery;
import org.harbinger.lab.evidence.PlannedQuery.Origin;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class TrafficTest {
    private static final long SECOND = 1_000_000_000L;
    private static final Scenario SCENARIO = Scenario.parse("""
            name: traffic
            seed: 3
            start: "Tue 08:00"
            history: 1d
            duration: 100s
            city: {sensors: 4000, gateways: 2, width_km: 4, centres: 1, mix: {bike-dock: 1}}
            radio: {median_ms: 120, p99_ms: 900, loss: 0, dead_sensors: 0, gateway_reads_per_s: 50}
            traffic:
              queries_per_s: 1000
              clients: 10
              place_skew: 1
              queries:
                - {share: 0.75, kind: bike-dock, radius_m: [500], min: [1, 5], mode: reliable, wait_ms: 0}
                - {share: 0.25, kind: bike-dock, radius_m: [900], min: [2], mode: top, limit: 3}
            events:
              - {at: 10s, herd: {queries: 51, over: 2s, repeat_every: 20s, lasts: 60s, kind: bike-dock, radius_m: 2000, min: 5, jitter_m: 100}}
              - {at: 50s, surge: {times: 3, lasts: 10s}}
            """, "test");
    private static final City CITY = new City(SCENARIO);
    private static final List<PlannedQuery> ALL = drain(Traffic.of(SCENARIO, CITY, 0, 0.2));

    private static List<PlannedQuery> drain(Traffic traffic) {
        List<PlannedQuery> requests = new ArrayList<>();
        traffic.forEachRemaining(requests::add);
        return requests;
    }

    private static double count(Predicate<PlannedQuery> test) {
        return (double) ALL.stream().filter(test).count();
    }

    @Test
    void repeatsExactlyAndInOrder() {
        assertThat(drain(Traffic.of(SCENARIO, CITY, 0, 0.2)).equals(ALL)).isTrue();
        assertThat(ALL.stream().mapToLong(PlannedQuery::atNanos).toArray()).isSorted();
    }

    @Test
    void followsTheRateTheMixTheSurgeAndTheZipfLaw() {
        assertThat(count(r -> r.atNanos() < 10 * SECOND)).isCloseTo(10_000, withinPercentage(4));
        assertThat(count(r -> r.atNanos() / (10 * SECOND) == 5)).isCloseTo(30_000, withinPercentage(3));
        assertThat(count(r -> r.query().mode() == Mode.TOP) / ALL.size()).isCloseTo(0.25, withinPercentage(3));
        // Of 20 places, the last ten draw (H(20) - H(10)) / H(20) of the queries.
        assertThat(count(PlannedQuery::leastAsked) / ALL.size()).isCloseTo(0.186, withinPercentage(4));
        assertThat(ALL).allMatch(r -> r.sampled() == (r.client() < 2));
    }

    @Test
    void addsOneVerificationQueryInAThousandAtQuietPlaces() {
        assertThat(ALL.stream().filter(r -> r.origin() == Origin.VERIFICATION))
                .hasSizeBetween(85, 155)
                .allMatch(r -> r.leastAsked()
                        && r.query().confidence() == 1
                        && r.query().limit() == 5);
    }

    @Test
    void sendsEachBurstWholeAndLeavesTheRestAsItWas() {
        assertThat(count(r -> r.origin() == Origin.HERD)).isEqualTo(3 * 51);
        Scenario calm = SCENARIO.withEvents(SCENARIO.events().subList(1, 2));
        List<PlannedQuery> rest =
                ALL.stream().filter(r -> r.origin() != Origin.HERD).toList();
        assertThat(drain(Traffic.of(calm, CITY, 0, 0.2)).equals(rest)).isTrue();
    }

    @Test
    void dividesQueriesAndClientsAmongProcesses() {
        List<PlannedQuery> even = drain(new Traffic(SCENARIO, CITY, 0, 100_000, 1, new Slot(0, 2)));
        List<PlannedQuery> odd = drain(new Traffic(SCENARIO, CITY, 0, 100_000, 1, new Slot(1, 2)));
        assertThat(even).allMatch(r -> r.client() % 2 == 0);
        assertThat(odd).allMatch(r -> r.client() % 2 == 1 && r.client() < 10);
        assertThat(even.size() + odd.size()).isCloseTo(ALL.size(), withinPercentage(2));
    }

    @Test
    void theLengthOfTheWarmUpChangesNoMeasuredQuery() {
        assertThat(drain(Traffic.of(SCENARIO, CITY, 7_001, 0.2)).stream()
                        .filter(request -> request.atNanos() >= 0)
                        .toList()
                        .equals(ALL))
                .isTrue();
    }
}
