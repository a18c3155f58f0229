package org.harbinger.gateway.gbfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.harbinger.api.PushedReading;
import org.harbinger.api.StationCounts;
import org.harbinger.gateway.SetClock;
import org.harbinger.gateway.push.Uploader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class StationReadingsTest {
    private static final long NOW = SetClock.START_MILLIS / 1000;

    private final StationReadings readings =
            new StationReadings(new Counter(StationCounts.Count.BIKES, new VehicleTypes(Duration.ZERO)));
    private final List<String> problems = new ArrayList<>();
    private long nowSeconds = NOW;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'station_id': 7, 'num_bikes_available': 5, 'is_installed': 1, 'is_renting': 1, 'last_reported': 1799999990",
                "'station_id': '7', 'num_bikes_available': '5', 'is_renting': 'true', 'is_returning': false, 'last_reported': 1799999990000",
                "'station_id': '7', 'num_vehicles_available': 5, 'is_renting': true, 'last_reported': '2027-01-15T08:59:50+01:00'"
            })
    void eachVersionsCountIsDatedByItsStationsReport(String members) throws FeedException {
        assertThat(read(NOW, "{" + members + "}")).containsExactly(PushedReading.of("7", 5, 1000 * (NOW - 10)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"'is_renting': false", "'is_renting': 0", "'is_installed': false, 'is_renting': true"})
    void aClosedStationIsOutOfServiceAsOfTheFile(String flags) throws FeedException {
        assertThat(read(NOW - 5, "{'station_id': 7, 'num_bikes_available': 5, " + flags + "}"))
                .containsExactly(PushedReading.outOfService("7", 1000 * (NOW - 5)));
    }

    @Test
    void aFrozenFeedAndASilentStationGrowOld() throws FeedException {
        String stations = open(7, 5, NOW + 20) + "," + closed(8);
        List<PushedReading> first = read(NOW + 30, stations);
        nowSeconds += 86_400;

        assertThat(first).map(PushedReading::takenAtMillis).containsOnly(1000 * NOW);
        assertThat(read(NOW + 30, stations)).isEqualTo(first);
        assertThat(read(nowSeconds, stations).getFirst()).isEqualTo(first.getFirst());
    }

    @Test
    void aCopyFromTheFutureIsNeverUsed() {
        for (int hour = 0; hour < 2; hour++) {
            assertThatThrownBy(() -> read(NOW + 3600, open(7, 5, NOW))).hasMessageContaining("time zone");
            nowSeconds += 3600;
        }
    }

    @Test
    void aChangeWithNoNewReportKeepsItsDateAndHoldsAsOfItsCopy() throws FeedException {
        read(NOW - 20, open(1, 5, NOW - 60) + "," + closed(2) + "," + closed(3));

        assertThat(statements(NOW, open(1, 4, NOW - 60) + "," + open(2, 5, NOW - 60) + "," + open(3, 5, NOW - 86_400)))
                .containsExactly(
                        PushedReading.of("1", 4, 1000 * (NOW - 60))
                                .asOf(1000 * NOW)
                                .reopening(),
                        PushedReading.of("2", 5, 1000 * (NOW - 60))
                                .asOf(1000 * NOW)
                                .reopening(),
                        PushedReading.of("3", 5, 1000 * (NOW - 86_400))
                                .asOf(1000 * NOW)
                                .reopening());
        assertThat(statements(NOW - 20, open(1, 5, NOW - 60)))
                .as("an older copy from a cache")
                .isEmpty();
    }

    @Test
    void aBadStationIsNamedAndCostsNoOther() throws FeedException {
        String stations = String.join(
                ",",
                "null",
                open(1, 5, 86_400),
                open(2, 5, NOW + 3600),
                "{'station_id': 3, 'last_reported': 1800000000}",
                "{'station_id': 4, 'is_renting': null}",
                open(5, 1, NOW),
                open(5, 2, NOW),
                open(6, 5, NOW),
                open(6, 5, NOW));

        assertThat(read(0, stations)).containsExactly(PushedReading.of("6", 5, 1000 * NOW));
        assertThat(problems)
                .containsExactly(
                        "Entry 1 of http://feed/status has no station_id",
                        "Station 5 has several entries that differ in http://feed/status",
                        "Station 1 has no time since 2000 in last_reported",
                        "Station 2 has a last_reported in the future",
                        "Station 3 has no number in num_bikes_available",
                        "Station 4 has neither true nor false in is_renting");
    }

    @Test
    void anOlderReportInANewerCopyReplacesNothingAndLeavesADoubtIfItDiffers() throws FeedException {
        read(NOW - 10, open(1, 0, NOW - 10));

        assertThat(statements(NOW - 5, open(1, 12, NOW - 280))).containsExactly(doubt(1, NOW - 5));
        assertThat(read(NOW - 4, open(1, 0, NOW - 280))).containsExactly(PushedReading.of("1", 0, 1000 * (NOW - 10)));
        read(NOW - 3, closed(1));
        assertThat(statements(NOW, open(1, 12, NOW - 280))).containsExactly(doubt(1, NOW));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "{'station_id': 1, 'num_bikes_available': 0, 'last_reported': -62135596800}",
                "{'station_id': 1, 'num_bikes_available': 0}",
                "{'station_id': 1, 'num_bikes_available': 0, 'last_reported': 1800007200}",
                "{'station_id': 1, 'num_bikes_available': null, 'last_reported': 1800000000}",
                "{'station_id': 1, 'last_reported': 1800000000}",
                "{'station_id': 1, 'num_bikes_available': 8, 'last_reported': 1800000000, 'is_renting': 'no'}",
                "{'station_id': null, 'num_bikes_available': 0, 'last_reported': 1800000000}",
                "{'station_id': 1, 'num_bikes_available': 0}, {'station_id': 1, 'num_bikes_available': 8}"
            })
    void aStationForWhichANewerCopyHasNoCountIsInDoubt(String stations) throws FeedException {
        read(NOW - 10, open(1, 8, NOW - 60));

        assertThat(statements(NOW - 20, stations)).as("an older copy").isEmpty();
        assertThat(statements(NOW, stations)).containsExactly(doubt(1, NOW));
    }

    @Test
    void aFeedWithNoLastUpdatedThatLosesItsNewestStationDoubtsItAsOfALaterTime() throws FeedException {
        read(0, open(1, 8, NOW) + "," + open(2, 8, NOW - 60));

        assertThat(statements(0, open(2, 8, NOW - 60))).containsExactly(PushedReading.reopened("1", 1000 * NOW + 1));
    }

    @Test
    void aStationThatLeftBeforeTheStartMayHaveHadTheNewestReport() throws FeedException {
        read(0, open(2, 8, NOW - 60));

        assertThat(readings.absenceMillis()).isEqualTo(1000 * NOW);
    }

    @Test
    void aStationThatHasLeftIsForgottenInTime() throws FeedException {
        read(NOW, open(1, 8, NOW));
        nowSeconds += 3_601;

        assertThat(statements(nowSeconds, "")).containsExactly(doubt(1, nowSeconds));
        assertThat(statements(nowSeconds, "")).isEmpty();
    }

    private static PushedReading doubt(int id, long seconds) {
        return PushedReading.reopened("" + id, 1000 * seconds + (NOW > seconds ? NOW - seconds : 0));
    }

    @Test
    void reportsInAnEasternZoneDoNotMakeASilentStationFresh() {
        assertThatThrownBy(() ->
                        read(NOW, open(1, 5, NOW + 7200) + "," + open(2, 5, NOW + 7100) + "," + open(3, 5, NOW - 60)))
                .hasMessageContaining("time zone");
    }

    @ParameterizedTest
    @ValueSource(ints = {3600, 86_400})
    void twoWrongClocksDoNotStopAQuietFeed(int ahead) throws FeedException {
        String quiet = open(3, 9, NOW - 9000) + "," + open(4, 9, NOW - 9000);
        read(NOW - 10, quiet);

        assertThat(read(
                        NOW,
                        String.join(",", open(1, 9, NOW + ahead), open(2, 9, NOW + ahead), quiet, open(5, 0, NOW))))
                .contains(PushedReading.of("5", 0, 1000 * NOW));
        assertThat(problems).hasSize(2);
    }

    @Test
    void aReportThatWasFarAheadDoesNotTurnFresh() throws FeedException {
        read(NOW, open(1, 9, NOW + 7200));
        nowSeconds += 7200;

        assertThat(statements(nowSeconds, open(1, 9, NOW + 7200)))
                .containsExactly(PushedReading.reopened("1", 1000 * nowSeconds));
    }

    @Test
    void reportsThatKeepComingStandInForALastUpdatedThatStandsStill() throws FeedException {
        long stuck = NOW - 86_400;
        assertThat(read(stuck, open(1, 5, NOW - 60) + "," + open(2, 5, NOW - 90)))
                .map(PushedReading::takenAtMillis)
                .containsOnly(1000 * stuck);
        assertThat(problems).singleElement().asString().contains("last_updated");

        assertThat(read(stuck, open(1, 4, NOW - 10) + "," + open(2, 5, NOW - 90) + "," + closed(3)))
                .map(reading -> NOW - reading.takenAtMillis() / 1000)
                .containsExactly(10L, 90L, 10L);
    }

    @Test
    void aReportWhoseTimeComesInAFrozenFeedProvesNothing() throws FeedException {
        String stations = open(1, 5, NOW + 900) + "," + closed(2);
        for (; nowSeconds < NOW + 2000; nowSeconds += 500) {
            assertThat(read(NOW, stations)).map(PushedReading::takenAtMillis).containsOnly(1000 * NOW);
        }
    }

    @Test
    void aFileWithTooManyStationsIsRefused() {
        assertThatThrownBy(() -> read(NOW, "{},".repeat(150_000) + "{}"))
                .hasMessageContaining("has over 150000 stations");
    }

    private static String open(int id, int bikes, long reported) {
        return "{'station_id': %d, 'num_bikes_available': %d, 'last_reported': %d}".formatted(id, bikes, reported);
    }

    private static String closed(int id) {
        return "{'station_id': %d, 'is_renting': false}".formatted(id);
    }

    private List<PushedReading> read(long updated, String stations) throws FeedException {
        return statements(updated, stations).stream()
                .filter(reading -> reading.isOutOfService() || !Double.isNaN(reading.value()))
                .map(reading -> reading.asOf(0))
                .toList();
    }

    private List<PushedReading> statements(long updated, String stations) throws FeedException {
        String json = "{'last_updated': %d, 'data': {'stations': [%s]}}".formatted(updated, stations);
        FeedFile file = FeedFile.parse(
                URI.create("http://feed/status?key=sesame"),
                json.replace('\'', '"').getBytes(StandardCharsets.UTF_8),
                StationCounts.BIKES);
        BiConsumer<String, String> log = (subject, predicate) -> problems.add(subject + " " + predicate);
        return readings.read(file, file.stations(log), id -> id, 1000 * nowSeconds, log).stream()
                .map(Uploader.Entry::reading)
                .toList();
    }
}
