package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.harbinger.index.TestCluster.KIND;
import static org.harbinger.index.TestCluster.ids;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorEstimate;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Docks that have all just been read, in small shards on five servers, so that parts and whole queries travel between those. */
class LaterTimeSearchTest {
    private static final Area CITY = new Area.Circle(51.5, -0.12, 50_000);
    private static final LaterTime HALF_AN_HOUR = LaterTime.in(Duration.ofMinutes(30));

    private final TestCluster cluster = TestCluster.withThreeCopies(1, 5);
    private final List<Sensor> sensors = cluster.register(120);

    LaterTimeSearchTest() {
        cluster.settle();
        cluster.search("s0", query(Mode.RELIABLE).withThresholds(1, 0).withWaitMillis(4_000));
    }

    private static Query query(Mode mode) {
        return Query.of(KIND, CITY, Range.atLeast(5), mode).withWaitMillis(0);
    }

    @Test
    void everyModeNamesTheTimeVerifiesNothingAndIsLessSureThanAboutNow() {
        for (Mode mode : Mode.values()) {
            for (int server = 0; server < 5; server++) {
                Answer now = cluster.search("s" + server, query(mode));
                Answer soon = cluster.search("s" + server, query(mode).withLater(LaterTime.in(Duration.ZERO)));
                Answer later = cluster.search("s" + server, query(mode).withLater(HALF_AN_HOUR));

                assertThat(now.counts().verifiedMatch()).isPositive();
                assertThat(now.forecastForMillis()).isEmpty();
                assertThat(soon.counts().verifiedMatch() + later.counts().verifiedMatch())
                        .isZero();
                assertThat(later.counts().inScope()).isEqualTo(now.counts().inScope());
                assertThat(later.forecastForMillis().orElseThrow())
                        .isCloseTo(later.sentAtMillis() + 1_800_000, within(100L));
                assertThat(later.expectedMatches()).isLessThan(0.97 * soon.expectedMatches());
            }
        }
    }

    @Test
    void maxAgeBoundsTheEvidenceNowAndNotAtTheLaterTime() {
        Query strict = query(Mode.COUNT)
                .withLater(HALF_AN_HOUR)
                .withThresholds(0.5, 0.5)
                .withMaxAgeSeconds(10);
        assertThat(cluster.search("s1", strict).counts().unchecked()).isZero();

        cluster.runSeconds(12);

        assertThat(cluster.search("s1", strict).counts().unchecked()).isGreaterThan(sensors.size() / 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void laterPagesKeepTheFirstPagesTimeEvenOnceItHasPassed(boolean relative) {
        LaterTime soon = relative ? LaterTime.in(Duration.ofSeconds(20)) : at(20);
        Query page = query(Mode.RELIABLE).withLater(soon).withLimit(25);
        List<Answer> pages = new ArrayList<>();
        do {
            pages.add(cluster.search("s" + pages.size() % 5, page));
            page = page.withCursor(pages.getLast().nextCursor());
            cluster.runSeconds(10);
        } while (page.cursor() != null);

        assertThat(pages)
                .extracting(Answer::forecastForMillis)
                .containsOnly(pages.getFirst().forecastForMillis());
        assertThat(pages.stream().flatMap(answer -> ids(answer).stream()))
                .hasSameSizeAs(sensors)
                .doesNotHaveDuplicates();
        Query aboutNow = page.withCursor(pages.getFirst().nextCursor()).withLater(null);
        assertThat(cluster.refusal(cluster.startSearch("s0", aboutNow)).parameter())
                .isEqualTo("cursor");
    }

    @Test
    void aTimeThatIsPastOrOverAnHourAheadIsRefusedByName() {
        for (int server = 0; server < 5; server++) {
            for (int seconds : new int[] {-7, 3_610}) {
                assertThat(cluster.refusal(cluster.startSearch(
                                        "s" + server, query(Mode.TOP).withLater(at(seconds))))
                                .parameter())
                        .isEqualTo("at");
            }
        }
        LaterTime justPast = at(-3);
        assertThat(cluster.search("s0", query(Mode.TOP).withLater(justPast)).forecastForMillis())
                .hasValue(justPast.millis());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void everyRowHasItsPlaceAndTheValuesOfItsEstimateWhenThoseAreNamed(boolean later) {
        LaterTime time = later ? HALF_AN_HOUR : null;
        Range none = Range.atLeast(90);
        Query query = Query.of(KIND, CITY, none, Mode.RELIABLE)
                .withWaitMillis(0)
                .withLater(time)
                .withProjection(Projection.USUAL.only(Field.LAT, Field.EXPECTED, Field.LOW, Field.HIGH));
        for (int server = 0; server < 5; server++) {
            Rows rows = cluster.search("s" + server, query).rows();
            assertThat(rows.size()).isEqualTo(sensors.size());
            for (int row = server; row < rows.size(); row += 20) {
                String id = rows.id(row);
                SensorEstimate estimate = cluster.await(cluster.registry().estimate(id, none, time));
                assertThat(estimate.forecastFor() != null).isEqualTo(later);
                assertThat(estimate.high() > estimate.low()).isEqualTo(later);
                assertThat(estimate.ageSeconds()).isLessThan(30);

                assertThat(rows.label(row)).isEqualTo(Label.REJECTED);
                assertThat(sensors)
                        .filteredOn(sensor -> sensor.id().equals(id))
                        .extracting(Sensor::lat)
                        .containsExactly(rows.lat(row));
                assertThat(rows.estimate(row).expected()).isCloseTo(estimate.expected(), within(0.1));
                assertThat(rows.estimate(row).low()).isEqualTo(estimate.low());
                assertThat(rows.estimate(row).high()).isEqualTo(estimate.high());
            }
        }
    }

    private LaterTime at(int seconds) {
        return LaterTime.at(
                Instant.ofEpochMilli(cluster.node().clock().wallMillis()).plusSeconds(seconds));
    }
}
