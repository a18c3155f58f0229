package org.harbinger.gateway.gbfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.harbinger.api.StationCounts;
import org.harbinger.api.StationCounts.Count;
import org.harbinger.gateway.Unusable;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class CounterTest {
    private static final StationCounts ALL = StationCounts.parse("bikes,docks,ebikes");
    private static final long SECOND_NANOS = 1_000_000_000L;

    private final VehicleTypes types = new VehicleTypes(Duration.ofMinutes(10));
    private String typeList = String.join(
            ",",
            type("plain", "bicycle", "human"),
            type("e", "bicycle", "electric_assist"),
            type("cargo", "cargo_bicycle", "electric"),
            type("scooter", "scooter_standing", "electric"),
            type("twice", "bicycle", "human"),
            type("twice", "bicycle", "electric_assist"));
    private int fetches;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'is_renting': 0, 'is_returning': 1           | false | true
            'is_renting': true, 'is_returning': 'false'  | true  | false
            'is_installed': false, 'is_returning': true  | false | false
            'name': 'no flags'                           | true  | true
            """)
    void rentingDecidesForBikesAndReturningForDocks(String members, boolean rents, boolean returns) throws Exception {
        Station station = station(members);

        assertThat(new Counter(Count.BIKES, types).isOpen(station)).isEqualTo(rents);
        assertThat(new Counter(Count.EBIKES, types).isOpen(station)).isEqualTo(rents);
        assertThat(new Counter(Count.DOCKS, types).isOpen(station)).isEqualTo(returns);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'num_bikes_available': 5, 'num_ebikes_available': 2
            'num_bikes_available': 5, 'num_bikes_available_types': [{'mechanical': 3}, {'ebike': 2}]
            'num_bikes_available': 5, 'num_bikes_available_types': {'mechanical': 3, 'ebike': '2'}
            'num_bikes_available': 5, 'num_bikes_available_types': {'electric': 2, 'smart': 0, 'classic': 3}
            """)
    void readsTheEbikesOfPublishersWithNoTypes(String members) throws Exception {
        assertThat(ebikes(members, 0)).isEqualTo(2);
        assertThat(fetches).isZero();
    }

    @Test
    void onlyElectricBicyclesAreEbikes() throws Exception {
        assertThat(ebikes(typed(15, "plain", 1, "e", 2, "cargo", 4, "scooter", 8, "new", 0), 0))
                .isEqualTo(6);
        assertThat(ebikes(typed(3, "plain", 3), 0)).isZero();
    }

    @Test
    void aCountThatCannotBeKnownIsNotZero() {
        assertThatThrownBy(() -> ebikes("'num_bikes_available': 5", 0)).hasMessageContaining("counts no e-bikes");
        assertThatThrownBy(() -> ebikes(typed(5, "plain", 3), 0)).hasMessageContaining("leaves out");
        assertThatThrownBy(() -> ebikes(typed(1, "twice", 1), 0)).hasMessageContaining("does not describe");
        assertThatThrownBy(() -> ebikes(typed(0, "e", 1), 0)).hasMessageContaining("more e-bikes than bikes");
        assertThatThrownBy(() -> ebikes(typed(1, "e", -1, "cargo", 2), 0)).hasMessageContaining("below zero");
        assertThatThrownBy(() -> new Counter(Count.DOCKS, types).valueAt(station("'num_bikes_available': 5")))
                .hasMessageContaining("num_docks_available");
    }

    @Test
    void onlyBicyclesAreBikes() throws Exception {
        assertThat(count(Count.BIKES, typed(16, "plain", 1, "e", 2, "cargo", 4, "scooter", 8, "twice", 1), 0))
                .isEqualTo(8);
        assertThat(count(Count.BIKES, typed(6, "scooter", 6), 0)).isZero();
        assertThat(count(Count.BIKES, "'num_bikes_available': 0", 0)).isZero();
        for (String unsure : List.of(
                "'num_bikes_available': 6",
                typed(6, "plain", 1),
                typed(6, "new", 6),
                typed(6, "plain", 6, "scooter", 1))) {
            assertThatThrownBy(() -> count(Count.BIKES, unsure, 0)).isInstanceOf(Unusable.class);
        }
    }

    @Test
    void aStationThatNamesNoTypeIsUnsureInAFeedThatListsOtherVehicles() {
        types.expect();

        assertThatThrownBy(() -> count(Count.BIKES, "'num_bikes_available': 6", 0))
                .hasMessageContaining("leaves out");
    }

    @Test
    @KnownBug(
            value = "it is read like a feed with no types: journal/bugs/gbfs-scooters-count-as-bikes.md",
            failsWith = "Expecting code to raise a throwable")
    void theOnlyTypeOfAFeedIsNotTakenForABikeWhileItsFileFails() {
        typeList = "broken";

        assertThatThrownBy(() -> count(Count.BIKES, typed(6, "scooter", 6), 0)).isInstanceOf(Unusable.class);
    }

    @Test
    void theTotalCountsIfEveryTypeOfTheFeedIsABike() throws Exception {
        typeList = type("plain", "bicycle", "human");

        assertThat(count(Count.BIKES, typed(6, "plain", 5), 0)).isEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource({"ebike, electric_assist, false", "Bicycle, electric, false", "bicycle, pedelec, true"})
    void aWordThatTheStandardLacksIsNeverAZero(String form, String propulsion, boolean isBike) throws Exception {
        typeList = type("odd", form, propulsion);

        assertThatThrownBy(() -> ebikes(typed(6, "odd", 6), 0)).hasMessageContaining("does not describe");
        if (isBike) {
            assertThat(count(Count.BIKES, typed(6, "odd", 6), 0)).isEqualTo(6);
        } else {
            assertThatThrownBy(() -> count(Count.BIKES, typed(6, "odd", 6), 0))
                    .hasMessageContaining("does not describe");
        }
    }

    @Test
    void aFetchThatHangsHoldsUpNoCountAndIsNotBegunAgain() throws Exception {
        VehicleTypes slow = new VehicleTypes(Duration.ZERO);
        Semaphore begun = new Semaphore(0);
        CountDownLatch answer = new CountDownLatch(1);
        Station mixed = station(typed(3, "plain", 1, "scooter", 2));
        for (int second = 0; second < 100; second++) {
            slow.refresh(
                    List.of(mixed),
                    () -> {
                        begun.release();
                        answer.await();
                        return file("'vehicle_types': []");
                    },
                    second * SECOND_NANOS);
        }

        begun.acquire();
        assertThat(begun.availablePermits()).isZero();
        assertThatThrownBy(() -> new Counter(Count.BIKES, slow).valueAt(mixed)).isInstanceOf(Unusable.class);
        answer.countDown();
    }

    @Test
    void aNewTypeIsLookedUpAtMostTwiceAMinute() throws Exception {
        assertThat(ebikes(typed(1, "e", 1), 0)).isOne();
        typeList += "," + type("new", "bicycle", "electric");

        assertThatThrownBy(() -> ebikes(typed(1, "new", 1), 29)).hasMessageContaining("does not describe");
        assertThat(ebikes(typed(1, "new", 1), 30)).isOne();
        assertThat(ebikes(typed(1, "new", 1), 3_000)).isOne();
        assertThat(fetches).isEqualTo(2);

        typeList = "broken";
        assertThat(ebikes(typed(1, "new", 1), 4_000)).isOne();
        assertThat(fetches).isEqualTo(3);
    }

    @Test
    void theCountsShareTheLimitOnStations() {
        assertThatThrownBy(() -> file("'stations': [" + "{},".repeat(50_000) + "{}]"))
                .hasMessageContaining("has over 50000 stations");
    }

    private double ebikes(String members, long seconds) throws Exception {
        return count(Count.EBIKES, members, seconds);
    }

    private double count(Count count, String members, long seconds) throws Exception {
        Station station = station(members);
        types.refresh(
                List.of(station),
                () -> {
                    fetches++;
                    return file("'vehicle_types': [" + typeList + "]");
                },
                seconds * SECOND_NANOS);
        return new Counter(count, types).valueAt(station);
    }

    private static String typed(int all, Object... idsAndCounts) {
        String entries = String.join(
                ",", Collections.nCopies(idsAndCounts.length / 2, "{'vehicle_type_id': '%s', 'count': %s}"));
        return "'num_vehicles_available': " + all + ", 'vehicle_types_available': [" + entries.formatted(idsAndCounts)
                + "]";
    }

    private static String type(String id, String form, String propulsion) {
        return "{'vehicle_type_id': '%s', 'form_factor': '%s', 'propulsion_type': '%s'}"
                .formatted(id, form, propulsion);
    }

    private static Station station(String members) throws FeedException {
        return file("'stations': [{" + members + "}]").entries().getFirst().station();
    }

    private static FeedFile file(String data) throws FeedException {
        String json = "{'ttl': 3600, 'data': {" + data + "}}";
        return FeedFile.parse(
                URI.create("http://feed/file"), json.replace('\'', '"').getBytes(StandardCharsets.UTF_8), ALL);
    }
}
