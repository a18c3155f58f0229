package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever the zones are, and whenever servers change, planning ends, no move is unsafe, and the groups come to rest whole. */
class UnevenClusterTest {
    private static final int CHANGES = 14;
    private static final int MOST_ROUNDS = 600;

    private UnevenCluster cluster;
    private Random random;

    /** Seeds 6 and 8 have servers without a shard. In seed 43, a crew has both running and dead servers of one zone. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 43})
    void shouldComeToRestWithEveryCopyWhereZonesAllow(int seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        cluster = new UnevenCluster(random);
        for (int change = 1; change <= CHANGES; change++) {
            changeSomething();
            if (random.nextBoolean() || change == CHANGES) {
                assertThat(restsWithin(MOST_ROUNDS)).as("the moves end").isTrue();
                waitOutDarkZones();
                assertThatEveryGroupIsWhole();
            } else {
                restsWithin(random.nextInt(4));
            }
        }
    }

    private void changeSomething() {
        List<Server> servers = List.copyOf(cluster.topology().servers());
        Server one = servers.get(random.nextInt(servers.size()));
        switch (random.nextInt(9)) {
            case 0 -> cluster.addServers(1 + random.nextInt(4));
            case 1, 2 -> loseIfBearable(one);
            case 3 -> cluster.change(availableServers() > 3 ? one.withDraining(true) : one);
            case 4 -> cluster.forgetPlans();
            case 5 ->
                servers.stream()
                        .filter(server -> !one.zone().isEmpty() && server.zone().equals(one.zone()))
                        .forEach(this::loseIfBearable);
            case 6 -> cluster.changeSettings();
            case 7 -> cluster.change(one.withDraining(false));
            default -> servers.forEach(server -> cluster.change(server.withDown(false)));
        }
    }

    private void loseIfBearable(Server server) {
        if (cluster.canLose(server.name())) {
            cluster.change(server.withDown(true));
        }
    }

    /** A zone that is away keeps its places for ten minutes, in which nothing moves. */
    private void waitOutDarkZones() {
        Topology atRest = cluster.topology();
        boolean keepsPlaces = atRest.groups().stream()
                .flatMap(group -> group.getWantedList().stream())
                .distinct()
                .anyMatch(server -> DarkZones.keepsPlaces(atRest, atRest.requireServer(server)));
        for (int second = 0; keepsPlaces && second <= 600; second++) {
            assertThat(restsWithin(MOST_ROUNDS)).as("the moves end").isTrue();
        }
    }

    private boolean restsWithin(int rounds) {
        for (int round = 0; round < rounds; round++) {
            Topology before = cluster.topology();
            if (!cluster.round()) {
                return true;
            }
            VoterPolicy policy = new VoterPolicy(before);
            cluster.topology().groups().forEach(group -> assertSafe(before.group(group.getId()), group, policy));
        }
        return false;
    }

    private void assertSafe(GroupEntry before, GroupEntry after, VoterPolicy policy) {
        List<String> was = before.getWantedList();
        List<String> is = after.getWantedList();
        if (!is.equals(was)) {
            assertThat(is)
                    .doesNotHaveDuplicates()
                    .allMatch(server -> isAvailable(server)
                            || was.contains(server)
                            || before.getMembersList().contains(server));
            assertThat(policy.bearsZoneLossesAsWell(is, was) || !was.stream().allMatch(this::isAvailable))
                    .as("%s bears the loss of a zone as well as %s", is, was)
                    .isTrue();
        }
    }

    private void assertThatEveryGroupIsWhole() {
        if (availableServers() < 3) {
            return;
        }
        VoterPolicy policy = new VoterPolicy(cluster.topology());
        assertThat(cluster.topology().groups())
                .allSatisfy(group -> assertThat(group.getWantedList())
                        .hasSize(policy.votersOf(group))
                        .allMatch(this::isAvailable)
                        .matches(all -> policy.bearsZoneLossesAsWell(List.copyOf(all), policy.mostApart(all.size()))));
    }

    private boolean isAvailable(String server) {
        return cluster.topology().requireServer(server).isAvailable();
    }

    private long availableServers() {
        return cluster.topology().servers().stream().filter(Server::isAvailable).count();
    }
}
