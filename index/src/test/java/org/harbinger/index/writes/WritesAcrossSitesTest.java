package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.calls.Precondition;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.calls.RequestArrival.Terms;
import org.harbinger.index.calls.Ticket;
import org.harbinger.index.directory.Registry;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five servers, each 30 ms from every other. The writes go through one that leads nothing, so no round trip is saved by luck. */
class WritesAcrossSitesTest {
    private static final long ROUND_TRIP_NANOS = Duration.ofMillis(30).toNanos();

    private final TestCluster cluster = new TestCluster(1, 5);
    private final Random random = new Random(1);
    private String writer;
    private int written;

    @BeforeEach
    void moveApart() {
        cluster.runSeconds(70);
        cluster.settle();
        cluster.sim.network().setDistances((from, to) -> from.equals(to) ? 0 : ROUND_TRIP_NANOS / 2);
        writer = cluster.running().stream()
                .filter(server -> !cluster.node(server).leadsMetadata())
                .findFirst()
                .orElseThrow();
        cluster.machine(writer).crash(); // A process that has just started is given no leads.
        cluster.runSeconds(1);
        cluster.start(writer);
        cluster.runSeconds(4);
        for (int write = 0; write < 12; write++) {
            cluster.await(registry().put(next()));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRegistrationTakesFiveRoundTrips(boolean withTicket) {
        List<Long> roundTrips = new ArrayList<>();
        for (int write = 0; write < 21; write++) {
            cluster.sim.runFor(Duration.ofMillis(250));
            roundTrips.add(roundTripsOf(
                    withTicket ? this::putWithTicket : () -> registry().put(next())));
        }
        assertThat(roundTrips.stream().sorted().toList().get(10)).isEqualTo(5);
    }

    @Test
    void aLoneRegistrationTakesOneMoreForItsTicket() {
        cluster.runSeconds(6);
        cluster.await(registry().tickets(1));
        assertThat(roundTripsOf(() -> registry().put(next()))).isEqualTo(5);
        cluster.runSeconds(6);
        cluster.await(registry().tickets(1));
        assertThat(roundTripsOf(this::putWithTicket)).isEqualTo(6);
    }

    @Test
    void aWriteStandsIfItsServerDiesAsItAnswers() {
        Sensor sensor = next();
        CompletableFuture<Registry.Saved> saved = registry().put(sensor);
        saved.thenRun(() -> cluster.sim.network().isolate(cluster.machine(writer)));
        long version = cluster.await(saved).version();
        cluster.machine(writer).losePower();

        assertThat(cluster.completeIds(cluster.running().getFirst()).orElseThrow())
                .contains(sensor.id());
        Registry.Registered found = cluster.await(cluster.registry().get(sensor.id()));
        assertThat(found.sensor()).isEqualTo(sensor);
        assertThat(found.version()).isEqualTo(version);
    }

    @Test
    void eachServerSeesAndFollowsAWriteAtOnce() {
        Sensor sensor = next();
        long version = 0;
        for (int turn = 0; turn < 30; turn++) {
            Sensor named = TestCluster.named(sensor, "turn " + turn);
            assertThat(cluster.await(anyRegistry().put(named)).version()).isEqualTo(++version);
            if (random.nextBoolean()) {
                assertThat(cluster.await(anyRegistry().get(sensor.id())).sensor())
                        .isEqualTo(named);
            }
        }
    }

    @Test
    void ticketsRiseThoughADeposedIssuerStillAnswers() {
        String deposed = cluster.running().stream()
                .filter(server -> cluster.node(server).leadsMetadata())
                .findAny()
                .orElseThrow();
        List<String> others = cluster.running().stream()
                .filter(server -> !server.equals(deposed) && !server.equals(writer))
                .toList();
        cluster.machine(deposed).pause();
        cluster.machine(writer).pause();
        cluster.runSeconds(3);
        long first = numberOf(
                cluster.await(cluster.node(others.getFirst()).registry().tickets(1)));
        for (String other : others) {
            for (String stale : List.of(deposed, writer)) {
                cluster.sim.network().cut(cluster.machine(other), cluster.machine(stale));
            }
        }
        cluster.machine(deposed).resume();
        cluster.machine(writer).resume();

        CompletableFuture<List<String>> second = registry().tickets(1).exceptionally(_ -> List.of());
        cluster.sim.runFor(Duration.ofMillis(500));
        assertThat(second).isNotDone();
        cluster.sim.network().heal();
        assertThat(numberOf(cluster.await(second))).isGreaterThan(first);
    }

    private long numberOf(List<String> tickets) {
        return Ticket.parse(tickets.getFirst(), cluster.node().topology().clusterId())
                .number();
    }

    private CompletableFuture<?> putWithTicket() {
        return registry()
                .tickets(1)
                .thenCompose(tickets -> new RequestArrival(
                                cluster.clock(writer), 0, null, new Terms(tickets.getFirst(), 1, Precondition.NONE))
                        .during(() -> registry().put(next())));
    }

    /** Rounded down, since fsyncs and turns of loops add some milliseconds. */
    private long roundTripsOf(Supplier<CompletableFuture<?>> write) {
        long fromNanos = cluster.sim.nowNanos();
        cluster.await(write.get());
        return (cluster.sim.nowNanos() - fromNanos) / ROUND_TRIP_NANOS;
    }

    private Sensor next() {
        return TestCluster.sensor("d" + written++, random);
    }

    private Registry registry() {
        return cluster.node(writer).registry();
    }

    private Registry anyRegistry() {
        return cluster.node("s" + random.nextInt(5)).registry();
    }
}
