package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.harbinger.index.placement.Shares.Team;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharesTest {
    @ParameterizedTest
    @ValueSource(ints = {5, 6, 7, 8, 9})
    void shouldGiveEachOfLikeServersOneTeamToLead(int count) {
        Shares shares = new Shares(names(count), _ -> "", _ -> 1, 5, 2);

        assertThat(shares.capacity()).isCloseTo(count / 5.0, within(1e-6));
        assertThat(shares.teams()).extracting(Team::leader).containsExactlyInAnyOrderElementsOf(names(count));
        assertThat(shares.teams()).allSatisfy(team -> assertThat(team.share()).isCloseTo(1.0 / count, within(1e-6)));
    }

    @Test
    void shouldHoldNothingWhereOneZoneWouldHaveTooManyCopies() {
        Shares shares = new Shares(names(5), server -> server.compareTo("s3") < 0 ? "a" : server, _ -> 1, 5, 2);

        assertThat(shares.capacity()).isZero();
        assertThat(shares.teams()).isEmpty();
    }

    @Property(tries = 2_000, seed = "3")
    void shouldBurdenNoServerBeyondItsSpeedNorAnyZoneBeyondItsLimit(@ForAll long seed) {
        Random random = new Random(seed);
        int copies = 3 + random.nextInt(3);
        List<String> servers = names(copies + random.nextInt(8));
        Map<String, String> zones = new HashMap<>();
        Map<String, Double> speeds = new HashMap<>();
        servers.forEach(server -> zones.put(server, List.of("", "a", "b", "c").get(random.nextInt(4))));
        servers.forEach(server -> speeds.put(server, random.nextBoolean() ? 1 : random.nextDouble(0.1, 4)));

        Shares shares = new Shares(servers, zones::get, speeds::get, copies, 2);

        Map<String, Double> held = new HashMap<>();
        for (Team team : shares.teams()) {
            List<String> itsZones = team.servers().stream().map(zones::get).toList();
            assertThat(team.servers()).hasSize(copies).doesNotHaveDuplicates();
            assertThat(itsZones).allMatch(zone -> zone.isEmpty() || Collections.frequency(itsZones, zone) <= 2);
            team.servers().forEach(server -> held.merge(server, team.share() * shares.capacity(), Double::sum));
        }
        assertThat(held).allSatisfy((server, weight) -> assertThat(weight).isLessThan(speeds.get(server) + 1e-3));
        assertThat(shares.teams().stream().mapToDouble(Team::share).sum())
                .isCloseTo(shares.capacity() > 0 ? 1 : 0, within(1e-4));
    }

    private static List<String> names(int count) {
        return IntStream.range(0, count).mapToObj(n -> "s" + n).toList();
    }
}
