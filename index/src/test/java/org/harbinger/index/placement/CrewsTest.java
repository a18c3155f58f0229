package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However many servers there are, each has a few peers and its share of the work, and nothing moves for no reason. */
class CrewsTest {
    private static final int SENSORS_A_SERVER = 250_000;

    @ParameterizedTest
    @CsvSource({
        "3, 3, 2",
        "4, 0, 3",
        "5, 3, 4",
        "6, 3, 5",
        "7, 0, 6",
        "9, 3, 8",
        "10, 3, 4",
        "11, 0, 5",
        "20, 3, 4",
        "20, 5, 4",
        "23, 3, 5",
        "24, 12, 5"
    })
    void shouldUseEveryServerBesideFewOthers(int servers, int zones, int mostPeers) {
        ModelCity city = city(servers, zones);

        assertThat(peers(city))
                .hasSize(servers)
                .allSatisfy((_, peers) -> assertThat(peers).hasSizeLessThanOrEqualTo(mostPeers));
        assertThat(city.peak()).isLessThan(1.15);
        assertThat(followersOfALeader(city)).isLessThanOrEqualTo(5);
        assertThatZonesHold(city);
        assertThatANewLeaderChangesNothing(city);
    }

    @Test
    void shouldDoTheSameWithFiveHundredServers() {
        ModelCity city = new ModelCity(1, 503, 3, 5);
        city.load(60_000_000, false);

        assertThat(peers(city))
                .hasSize(503)
                .allSatisfy((_, peers) -> assertThat(peers).hasSizeLessThanOrEqualTo(5));
        assertThat(city.peak()).isLessThan(1.2);
        assertThatZonesHold(city);
        assertThatANewLeaderChangesNothing(city);
    }

    @Test
    void shouldSpreadARepairOverOtherCrewsAndUndoItWhenTheServerReturns() {
        ModelCity city = city(20, 0);
        Map<String, Set<String>> before = peers(city);
        List<GroupEntry> lost = shards(city).stream()
                .filter(group -> group.getWantedList().contains("s7"))
                .toList();
        int copies = city.copies;

        city.kill("s7");
        city.settle();

        assertThat(lost.stream()
                        .flatMap(group -> city.topology().membersOf(group.getId()).stream()
                                .filter(server -> !group.getWantedList().contains(server)))
                        .distinct())
                .hasSizeGreaterThanOrEqualTo(6);
        assertThat(city.copies - copies).isBetween(lost.size(), lost.size() + 1);
        assertThatANewLeaderChangesNothing(city);

        city.revive("s7");
        city.settle();

        assertThat(peers(city)).isEqualTo(before);
        assertThat(city.copies - copies).isLessThanOrEqualTo(2 * lost.size() + 1);
    }

    @Test
    void shouldGiveANewServerThePlaceOfOneThatIsDown() {
        ModelCity city = city(20, 0);
        Set<String> crew = peers(city).get("s7");
        city.kill("s7");
        city.settle();

        city.addServers(1);
        city.settle();

        assertThat(peers(city).get("s20")).isEqualTo(crew);
    }

    @Test
    void shouldFindItsCrewsAgainAfterAZoneWasAway() {
        ModelCity city = city(20, 3);
        Map<String, Set<String>> before = peers(city);
        List<String> zone = IntStream.range(0, 7).mapToObj(n -> "s" + 3 * n).toList();

        zone.forEach(city::kill);
        city.settle();
        zone.forEach(city::revive);
        city.settle();

        assertThat(peers(city)).isEqualTo(before);
        assertThatZonesHold(city);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void shouldComeToRestInCrewsAfterAnyChangesOfServers(int seed) {
        Random random = new Random(seed);
        ModelCity city = new ModelCity(seed, 12, seed % 2 == 0 ? 0 : 5, 5);
        city.load(3_000_000, seed % 3 == 0);
        city.startTraffic();
        for (int step = 0; step < 12; step++) {
            List<String> names = city.topology().serverNames();
            String server = names.get(random.nextInt(names.size()));
            switch (random.nextInt(5)) {
                case 0 -> city.addServers(1 + random.nextInt(4));
                case 1 -> city.kill(server);
                case 2 -> city.drain(server);
                case 3 -> city.forgetPlans();
                default -> names.forEach(city::revive);
            }
            city.settle();
        }
        city.topology().serverNames().forEach(city::revive);
        city.settle();
        city.settle(); // Groups that had just moved were resting.

        assertThat(peers(city).values()).allMatch(peers -> peers.size() <= 8);
        assertThat(city.peak()).isLessThan(1.25);
        assertThatZonesHold(city);
        assertThatANewLeaderChangesNothing(city);
    }

    /** Averages over two minutes are much steadier than this. */
    @ParameterizedTest
    @ValueSource(ints = {5, 7, 10, 23})
    void shouldRestThoughEachShardsQueriesWobbleByAFifth(int servers) {
        ModelCity city = city(servers, 0);
        city.addNoise(0.2);
        IntStream.range(0, 100).forEach(_ -> city.settle());
        int rounds = city.rounds;

        IntStream.range(0, 100).forEach(_ -> city.settle());

        assertThat(city.rounds - rounds).isLessThanOrEqualTo(2);
    }

    /** A load that is announced finds its shards made, and spread evenly. */
    @Test
    void shouldMoveNothingWhileALoadFillsOneDistrictAfterAnother() {
        ModelCity city = new ModelCity(1, 20, 0, 5);
        city.load(20 * SENSORS_A_SERVER, false);
        int copies = city.copies;

        city.refillInOrder(100);

        assertThat(city.copies - copies).isZero();
    }

    private static ModelCity city(int servers, int zones) {
        ModelCity city = new ModelCity(servers, servers, zones, 5);
        city.load(servers * SENSORS_A_SERVER, false);
        city.startTraffic();
        return city;
    }

    private static void assertThatANewLeaderChangesNothing(ModelCity city) {
        int rounds = city.rounds;
        city.forgetPlans();
        city.settle();
        assertThat(city.rounds).isEqualTo(rounds);
    }

    private static void assertThatZonesHold(ModelCity city) {
        assertThat(city.topology().groups()).allSatisfy(group -> {
            List<String> zones = group.getWantedList().stream()
                    .map(server -> city.topology().requireServer(server).zone())
                    .toList();
            assertThat(zones).allMatch(zone -> zone.isEmpty() || 2 * Collections.frequency(zones, zone) < zones.size());
        });
    }

    private static Map<String, Set<String>> peers(ModelCity city) {
        Map<String, Set<String>> peers = new TreeMap<>();
        for (GroupEntry group : shards(city)) {
            group.getWantedList()
                    .forEach(server ->
                            peers.computeIfAbsent(server, _ -> new HashSet<>()).addAll(group.getWantedList()));
        }
        peers.forEach((server, others) -> others.remove(server));
        return peers;
    }

    private static double followersOfALeader(ModelCity city) {
        long pairs = shards(city).stream()
                .flatMap(group -> group.getWantedList().stream().skip(1).map(one -> List.of(group.getWanted(0), one)))
                .distinct()
                .count();
        return (double) pairs / city.topology().servers().size();
    }

    private static List<GroupEntry> shards(ModelCity city) {
        return city.topology().groups().stream().filter(GroupEntry::hasShard).toList();
    }
}
