package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.MetadataWaits.startAfter;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.harbinger.api.GenerationFence;
import org.harbinger.api.Sensor;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.Minorities;
import org.harbinger.index.Rescues;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TokenHolder;
import org.harbinger.index.metadata.Topology;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.runtime.Disk;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Servers that could not keep the others from going on are refused, and are replaced by a rescue. */
class MinorityTest {
    enum Return {
        REBOOT,
        WAKE,
        BESIDE_THE_SURVIVORS,
        BESIDE_EMPTY_SURVIVORS
    }

    private TestCluster cluster;
    private List<Sensor> sensors;
    private List<String> lost;

    /** The lost ones are the first of the metadata's voters. Of nine servers, most are left, and some shards go on logging. */
    @ParameterizedTest(name = "{1} of {0}")
    @CsvSource({"2,1", "3,2", "4,2", "5,3", "5,4", "9,3"})
    void shouldBeRefusedAndChangeNoFile(int servers, int count) throws IOException {
        create(servers, count);
        lost.forEach(server -> cluster.machine(server).losePower());
        cluster.runSeconds(60);
        Predicate<String> compared = name -> servers < 9 || name.equals("server") || name.startsWith("map.");
        Map<String, Integer> before = files(compared);

        for (String survivor : cluster.running()) {
            Minorities.assertRefused(cluster.sim, cluster.node(survivor), lost);
        }

        assertThat(files(compared)).isNotEmpty().isEqualTo(before);
        startAfter(cluster, lost, 0);
        cluster.settle();
        cluster.assertHolds(sensors);
        assertThat(cluster.node().topology().epoch()).isZero();
    }

    /** The folder that such a server had may still be running elsewhere. */
    @ParameterizedTest(name = "{1} lost and {2} empty of {0}")
    @CsvSource({"3,0,2", "3,1,1", "5,2,1", "9,2,1"})
    void shouldNotCountAServerOnAnEmptyFolder(int servers, int count, int empty) {
        create(servers, count + empty);
        List<String> wiped = lost.subList(count, lost.size());
        lost.forEach(server -> cluster.machine(server).losePower());
        wiped.forEach(server -> cluster.machine(server).disk().wipe());
        List<String> seeds = cluster.running();
        wiped.forEach(server -> cluster.start(server, seeds));
        cluster.runSeconds(30);

        Minorities.assertRefused(cluster.sim, cluster.node(seeds.getFirst()), lost.subList(0, count));
    }

    @Test
    void shouldNotCountAFolderThatItsMarkShowsToBeAnOldCopy() {
        create(3, 1);
        SimDisk.Image old = cluster.machine("s2").disk().copy();
        cluster.machine("s0").losePower();
        MetadataWaits.powerCut(cluster, cluster.running(), 0);
        cluster.await(cluster.admin().forceRecovery(List.of("s0")));
        cluster.runSeconds(20);
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        cluster.machine("s2").disk().restore(old);

        startAfter(cluster, List.of("s0", "s2"), 60);

        Minorities.assertRefused(cluster.sim, cluster.node("s0"), List.of("s1"));
    }

    @Test
    @KnownBug(
            value = "it looks like a server that was behind: journal/no-recovery-from-a-minority.md",
            failsWith = "could not find the following element.s.: ..late..")
    void shouldLoseNoWriteInSilenceBesideAnOldCopyThatNoMarkShows() {
        create(3, 1);
        cluster.machine("s2").losePower();
        cluster.runSeconds(2);
        SimDisk.Image old = cluster.machine("s1").disk().copy();
        cluster.await(cluster.registry().put(TestCluster.sensor("late", new Random(3))));
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        cluster.machine("s1").disk().restore(old);
        startAfter(cluster, List.of("s1", "s2"), 60);

        cluster.await(cluster.admin().forceRecovery(List.of("s0")));
        cluster.runSeconds(20);

        cluster.completeIds("s1").ifPresent(ids -> assertThat(ids).contains("late"));
    }

    @Test
    void shouldNotFinishARecoveryWhoseSurvivorsHaveBecomeTooFew() {
        create(3, 1);
        cluster.machine("s0").losePower();
        MetadataWaits.powerCut(cluster, cluster.running(), 0);
        var _ = cluster.admin().forceRecovery(List.of("s0"));
        cluster.sim.runUntil(() -> cluster.running().stream().anyMatch(this::isRecovering), Duration.ofMinutes(2));
        String leader = cluster.running().stream()
                .filter(this::isRecovering)
                .findFirst()
                .orElseThrow();
        String other = leader.equals("s1") ? "s2" : "s1";
        cluster.machine(other).losePower();
        cluster.runSeconds(60);

        assertThat(isRecovering(leader)).isTrue();
        Minorities.assertRefused(cluster.sim, cluster.node(leader), List.of("s0", other));
    }

    @ParameterizedTest(name = "{1} of {0} {2}")
    @CsvSource({
        "3,2,REBOOT", "3,2,WAKE", "3,2,BESIDE_THE_SURVIVORS", "3,2,BESIDE_EMPTY_SURVIVORS",
        "4,2,REBOOT", "4,2,WAKE", "4,2,BESIDE_THE_SURVIVORS", "4,2,BESIDE_EMPTY_SURVIVORS",
        "5,3,REBOOT", "5,3,WAKE", "5,3,BESIDE_THE_SURVIVORS", "5,3,BESIDE_EMPTY_SURVIVORS"
    })
    void shouldServeNothingAsTheOldClusterAfterARescue(int servers, int count, Return how) {
        create(servers, count);
        lost.stream().map(cluster::machine).forEach(how == Return.WAKE ? Machine::pause : Machine::losePower);
        List<String> survivors = cluster.running();
        Minorities.assertRefused(cluster.sim, cluster.node(), lost);
        TestCluster next = Rescues.replace(cluster, survivors);
        next.await(next.admin().setOperatorTokenHash("new hash"));
        cluster.transmissions.clear(); // The new cluster's budgets count as spent, so it reads nothing for 260 s.

        lost.forEach(how == Return.WAKE ? server -> cluster.machine(server).resume() : cluster::start);
        if (how == Return.BESIDE_EMPTY_SURVIVORS) {
            survivors.forEach(server -> cluster.machine(server).disk().wipe());
        }
        if (how == Return.BESIDE_EMPTY_SURVIVORS || how == Return.BESIDE_THE_SURVIVORS) {
            survivors.forEach(cluster::start);
        }

        for (int look = 0; look < 20; look++) {
            lost.forEach(server -> assertThat(cluster.completeIds(server)).isEmpty());
            cluster.runSeconds(1);
        }
        GenerationFence client = new GenerationFence();
        assertThat(client.admits(next.node().topology().statedGeneration())).isTrue();
        Sensor late = TestCluster.sensor("late", new Random(3));
        for (String server : lost) {
            assertThat(client.admits(cluster.node(server).topology().statedGeneration()))
                    .isFalse();
            for (TokenHolder writer : List.of(TokenHolder.FIRST, new TokenHolder("new hash"))) {
                cluster.refusal(
                        writer.at(cluster.node(server), node -> node.registry().put(late)));
            }
            cluster.search(server, TestCluster.verifying(sensors.getFirst()));
        }
        assertThat(cluster.transmissions).isEmpty();
        next.assertHolds(sensors);
    }

    private void create(int servers, int count) {
        cluster = new TestCluster(1, servers);
        sensors = cluster.register(20);
        cluster.runSeconds(10);
        cluster.settle();
        lost = cluster.node().topology().membersOf(Topology.METADATA_GROUP).subList(0, count);
    }

    private boolean isRecovering(String server) {
        return cluster.node(server).topology().isRecovering();
    }

    /** A hash of each file of each running server, but for those that only say when it last ran. */
    private Map<String, Integer> files(Predicate<String> compared) throws IOException {
        Map<String, Integer> files = new TreeMap<>();
        Machine reader = cluster.sim.addMachine("reader at " + cluster.sim.nowNanos(), Role.SERVER, 1);
        for (String server : cluster.running()) {
            reader.disk().restore(cluster.machine(server).disk().copy());
            Disk disk = reader.boot().disk();
            for (String name : disk.list().stream().filter(compared).toList()) {
                try (InputStream in = disk.read(name)) {
                    files.put(server + "/" + name, Arrays.hashCode(in.readAllBytes()));
                }
            }
            reader.crash();
        }
        files.keySet().removeIf(name -> name.endsWith("/clock") || name.endsWith("/map.held"));
        return files;
    }
}
