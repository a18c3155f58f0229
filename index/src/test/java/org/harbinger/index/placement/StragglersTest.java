package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.harbinger.api.ClusterVersion;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Five servers of four cores, each of which uses one. */
@Tag("fast")
class StragglersTest {
    private final Simulation sim = new Simulation(1);
    private final ClusterEntry.Builder cluster = ClusterEntry.newBuilder();
    private final List<Heartbeat.Builder> servers = IntStream.range(0, 5)
            .mapToObj(n -> Heartbeat.newBuilder()
                    .setServer("s" + n)
                    .setVersion(ClusterVersion.RELEASE_0_5.number())
                    .setCores(4)
                    .setStarvedShare(0)
                    .setUsedCores(1))
            .toList();
    private Stragglers stragglers = new Stragglers(sim.observer().clock());

    @Test
    void aServerThatIsStarvedOnlyWhileItHasWorkIsTriedEverMoreSeldom() {
        List<Integer> trialSeconds = new ArrayList<>();
        for (int second = 0; second < 240; second++) {
            boolean hasWork = cluster.getStarvedServersCount() == 0;
            servers.getFirst().setStarvedShare(hasWork ? 0.5f : 0);
            if (hasWork) {
                trialSeconds.add(second);
            }
            afterASecond();
        }
        assertThat(trialSeconds).containsExactly(0, 16, 47, 108, 169, 230);
    }

    @Test
    void aStarvedServerKeepsItsWorkUnlessTheOthersHaveRoomForIt() {
        servers.getFirst().setStarvedShare(0.5f).setUsedCores(2);
        useOnOthers(3);
        assertThat(afterASecond()).isEmpty();

        useOnOthers(2.5f);
        assertThat(afterASecond()).containsExactly("s0");
        useOnOthers(3);
        assertThat(afterASecond()).containsExactly("s0");
        useOnOthers(3.5f);
        assertThat(afterASecond()).isEmpty();
    }

    /** They report no starvation, however crowded the machine that they all share. */
    @Test
    void noServerIsCalledSlowBesideServersThatCannotMeasure() {
        servers.forEach(server ->
                server.setVersion(ClusterVersion.RELEASE_0_5.number() - 1).clearStarvedShare());
        servers.getFirst().setStarvedShare(0.5f);
        List<Heartbeat> all = servers.stream().map(Heartbeat.Builder::build).toList();

        assertThat(Stragglers.isStarved(all.getFirst(), all)).isFalse();
    }

    @Test
    void whateverTheServersReportAtMostOneInFiveIsListedForEachCause() {
        RandomGenerator random = sim.newRandom();
        int listedSeconds = 0;
        for (int second = 0; second < 5_000; second++) {
            servers.get(random.nextInt(5))
                    .setStarvedShare(random.nextInt(3) == 0 ? random.nextFloat() : 0)
                    .setSyncMs(random.nextInt(3) == 0 ? random.nextFloat(100) : 1)
                    .setUsedCores(random.nextFloat(4));
            listedSeconds += afterASecond().size();

            assertThat(cluster.getStarvedServersList()).hasSizeLessThan(2);
            assertThat(cluster.getSlowDiskServersList()).hasSizeLessThan(2);
        }
        assertThat(listedSeconds).isGreaterThan(500);
    }

    @Test
    void aServerThatHoversAtTheThresholdStaysListed() {
        for (int second = 0; second < 300; second++) {
            servers.getFirst().setStarvedShare(second % 10 == 0 ? 0.21f : 0.19f);
            assertThat(afterASecond()).containsExactly("s0");
        }
    }

    @Test
    void aServerThatIsHeldUpByItsOwnWorkIsNotListed() {
        servers.getFirst().setStarvedShare(0.5f).setUsedCores(3.8f);

        assertThat(afterASecond()).isEmpty();
    }

    @Test
    void theFirstToBeStarvedIsTakenBackWhenTheOthersFollow() {
        servers.getFirst().setStarvedShare(0.5f);
        assertThat(afterASecond()).containsExactly("s0");

        servers.forEach(server -> server.setStarvedShare(0.5f));
        assertThat(afterASecond()).isEmpty();
    }

    @Test
    void aSecondStarvedServerWaitsForTheFirst() {
        servers.get(3).setStarvedShare(0.5f);
        afterASecond();
        servers.get(1).setStarvedShare(0.9f);

        assertThat(afterASecond()).containsExactly("s3");
    }

    @Test
    void aNewLeaderKeepsTheListAndARestartClearsIt() {
        servers.getFirst().setStarvedShare(0.5f);
        afterASecond();
        servers.getFirst().setStarvedShare(0);

        stragglers = new Stragglers(sim.observer().clock());
        assertThat(afterASecond()).containsExactly("s0");
        servers.getFirst().setWarmingUp(true);
        assertThat(afterASecond()).isEmpty();
    }

    @Test
    void aDiskIsNotBlamedForTheWaitsOfAServerThatIsShortOfCpu() {
        servers.forEach(server -> server.setSyncMs(1));
        servers.getFirst().setStarvedShare(0.15f).setSyncMs(30);
        afterASecond();
        assertThat(cluster.getSlowDiskServersList()).isEmpty();

        servers.getFirst().setSyncMs(500);
        afterASecond();
        assertThat(cluster.getSlowDiskServersList()).containsExactly("s0");
    }

    private void useOnOthers(float cores) {
        servers.subList(1, 5).forEach(server -> server.setUsedCores(cores));
    }

    private List<String> afterASecond() {
        sim.runFor(Duration.ofSeconds(1));
        stragglers.list(cluster, servers.stream().map(Heartbeat.Builder::build).toList());
        return cluster.getStarvedServersList();
    }
}
