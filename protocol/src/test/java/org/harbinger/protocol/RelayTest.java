package org.harbinger.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.harbinger.protocol.wire.Outcome;
import org.harbinger.protocol.wire.Probe;
import org.harbinger.protocol.wire.Report;
import org.harbinger.protocol.wire.Request;
import org.harbinger.protocol.wire.Result;
import org.harbinger.protocol.wire.WakeUp;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Peer;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class RelayTest {
    private static final int READS_PER_SECOND = 10;

    /** A relay whose radio replies 7 after 100 ms, and a record of all that it did. */
    private static final class Bench implements Radio {
        final Simulation simulation = new Simulation(1);
        final Machine machine = simulation.addMachine("g1", Role.GATEWAY, 1);
        final Host host = machine.boot();
        Listener listener;
        final Relay relay = new Relay(
                "g1", READS_PER_SECOND, this, host.clock(), host.loops().getFirst(), host.newRandom());
        final List<Report> reports = new ArrayList<>();
        final List<Long> sentSeqs = new ArrayList<>();
        final List<Long> sentMillis = new ArrayList<>();
        final long bootId;
        CompletableFuture<?> prepared = CompletableFuture.allOf();

        Bench() {
            ask("g1", List.of());
            runMillis(1);
            bootId = reports.removeFirst().getBootId();
        }

        @Override
        public void listen(Listener next) {
            listener = next;
        }

        /** The wake-ups that a leader of some cluster is sent from now on. */
        List<Report> listenAs(long cluster, long leader, int millis) {
            List<Report> heard = new ArrayList<>();
            Request.Builder request = Request.newBuilder()
                    .setCluster(cluster)
                    .setSender(leader)
                    .setGateway("g1")
                    .setListenMs(millis);
            relay.receive(new Recorder(Role.SERVER, heard), request.build().toByteArray());
            runMillis(1);
            heard.clear();
            return heard;
        }

        @Override
        public boolean reaches(String sensor) {
            return !sensor.equals("nobody");
        }

        @Override
        public CompletableFuture<?> prepare(String sensor) {
            return prepared;
        }

        @Override
        public void transmit(String sensor, long seq, Consumer<Reply> done) {
            sentSeqs.add(seq);
            sentMillis.add(nowMillis());
            simulation.after(
                    Duration.ofMillis(sensor.equals("stuck") ? 3_600_000 : 100), () -> done.accept(Reply.fresh(7)));
        }

        Probe probe(long seq, long deadlineMillis) {
            return Probe.newBuilder()
                    .setSensor("s")
                    .setSeq(seq)
                    .setBootId(bootId)
                    .setDeadlineMs(deadlineMillis)
                    .build();
        }

        void ask(String gateway, List<Probe> probes) {
            relay.receive(new Recorder(Role.SERVER, reports), request(gateway, probes));
        }

        boolean answers(long cluster, String gateway, List<Probe> probes) {
            reports.clear();
            Request.Builder request =
                    Request.newBuilder().setCluster(cluster).setGateway(gateway).addAllProbes(probes);
            relay.receive(new Recorder(Role.SERVER, reports), request.build().toByteArray());
            runMillis(500);
            return !reports.isEmpty();
        }

        void runMillis(long millis) {
            simulation.runFor(Duration.ofMillis(millis));
        }

        long nowMillis() {
            return simulation.nowNanos() / 1_000_000;
        }

        List<Outcome> outcomes() {
            return reports.stream()
                    .flatMap(report -> report.getOutcomesList().stream())
                    .toList();
        }

        long count(Result result) {
            return outcomes().stream()
                    .filter(outcome -> outcome.getResult() == result)
                    .count();
        }
    }

    private record Recorder(Role role, List<Report> reports) implements Peer {
        @Override
        public void send(byte[] frame) {
            try {
                reports.add(Report.parseFrom(frame));
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        }
    }

    private static byte[] request(String gateway, List<Probe> probes) {
        return Request.newBuilder()
                .setSender(3)
                .setNonce(4)
                .setGateway(gateway)
                .addAllProbes(probes)
                .build()
                .toByteArray();
    }

    @Test
    void servesOnlyTheFirstClusterThatSendsItAProbe() {
        Bench bench = new Bench();
        assertThat(bench.answers(1, "g1", List.of())).isTrue();
        assertThat(bench.answers(1, "meant for another", List.of(bench.probe(1, 9_000))))
                .isTrue();
        assertThat(bench.answers(2, "g1", List.of(bench.probe(2, 9_000)))).isTrue();

        assertThat(bench.answers(1, "g1", List.of())).isFalse();
        assertThat(bench.answers(1, "g1", List.of(bench.probe(3, 9_000)))).isFalse();
        assertThat(bench.answers(0, "g1", List.of(bench.probe(4, 9_000)))).isFalse();
        assertThat(bench.answers(2, "g1", List.of(bench.probe(5, 9_000)))).isTrue();
        assertThat(bench.sentSeqs).containsExactly(2L, 5L);
    }

    @Test
    void probesThatWaitedForTheRadioAreHeldToTheirDeadlinesAndItsRate() {
        Bench bench = new Bench();
        bench.prepared = new CompletableFuture<>();
        bench.ask(
                "g1",
                IntStream.range(0, 60)
                        .mapToObj(seq -> bench.probe(seq, seq < 20 ? 2_000 : 60_000))
                        .toList());
        bench.runMillis(5_000);
        assertThat(bench.sentSeqs).isEmpty();

        bench.prepared.completeExceptionally(new IllegalStateException());
        bench.runMillis(900);
        assertThat(bench.sentSeqs).hasSizeBetween(1, READS_PER_SECOND);

        bench.runMillis(5_000);
        assertThat(bench.sentSeqs).allMatch(seq -> seq >= 20);
        assertThat(bench.count(Result.RESULT_UNKNOWN_SENSOR)).isEqualTo(20);
        assertThat(bench.count(Result.RESULT_BUSY)).isEqualTo(40 - bench.sentSeqs.size());
        assertThat(bench.outcomes()).hasSize(60);
    }

    @Test
    void aProbeThatTheRadioNeverGetsReadyForEndsAtItsDeadlineUnpaidAndNamed() {
        Bench bench = new Bench();
        bench.prepared = new CompletableFuture<>();
        bench.ask("g1", List.of(bench.probe(1, 2_000)));
        bench.runMillis(2_100);

        assertThat(bench.outcomes()).singleElement().satisfies(outcome -> {
            assertThat(outcome.getResult()).isEqualTo(Result.RESULT_UNKNOWN_SENSOR);
            assertThat(outcome.getProblem()).contains("not sent", "deadline");
        });
        assertThat(bench.reports.getLast().getSettledMs()).isGreaterThanOrEqualTo(2_000);

        bench.prepared.complete(null);
        bench.runMillis(1_000);
        assertThat(bench.sentSeqs).isEmpty();
        assertThat(bench.outcomes()).hasSize(1);
    }

    @Test
    void aPatientRequestGetsABareStatusOnlyIfNoOutcomeComesInTime() {
        for (int timeoutMillis : new int[] {400, 50}) {
            Bench bench = new Bench();
            Request request = Request.newBuilder()
                    .setGateway("g1")
                    .addProbes(bench.probe(1, 2_000))
                    .setPatienceMs(timeoutMillis)
                    .build();
            bench.relay.receive(new Recorder(Role.SERVER, bench.reports), request.toByteArray());
            bench.runMillis(1_000);

            assertThat(bench.outcomes()).hasSize(1);
            assertThat(bench.reports).hasSize(timeoutMillis > 100 ? 1 : 2);
        }
    }

    @Test
    void reportsAtOnceAndAgainWithTheReading() {
        Bench bench = new Bench();
        bench.ask("g1", List.of(bench.probe(1, 1_000)));
        bench.runMillis(200);

        assertThat(bench.reports).hasSize(2).allSatisfy(report -> {
            assertThat(report.getSender()).isEqualTo(3);
            assertThat(report.getNonce()).isEqualTo(4);
            assertThat(report.getOffered()).isEqualTo(1);
        });
        assertThat(bench.outcomes())
                .containsExactly(Outcome.newBuilder()
                        .setSensor("s")
                        .setSeq(1)
                        .setResult(Result.RESULT_READING)
                        .setValue(7)
                        .build());
    }

    @Test
    void sendsNoProbeWhoseDeadlinePassedDuringASuspend() {
        Bench bench = new Bench();
        bench.ask("g1", List.of(bench.probe(1, 2_000)));
        bench.machine.suspend();
        bench.runMillis(3_600_000);
        bench.machine.resume();
        bench.runMillis(200);

        assertThat(bench.sentSeqs).isEmpty();
        assertThat(bench.reports.getLast().getSettledMs()).isGreaterThan(2_000);
    }

    @Test
    void saysNothingOfAProbeThatItCannotVouchFor() {
        Bench bench = new Bench();
        bench.ask("g2", List.of(bench.probe(1, 1_000)));
        bench.ask(
                "g1",
                List.of(
                        bench.probe(2, 1_000).toBuilder()
                                .setBootId(bench.bootId + 2)
                                .build(),
                        bench.probe(3, 0),
                        bench.probe(4, 2 * Relay.LONGEST_DEADLINE_MILLIS)));
        bench.runMillis(200);

        assertThat(bench.reports).extracting(Report::getGateway).containsExactly("g1", "g1");
        assertThat(bench.sentSeqs).isEmpty();
        assertThat(bench.outcomes()).isEmpty();
    }

    @Test
    void tellsEachListenerOfAWakeUpOnceUntilItsWishRunsOut() {
        Bench bench = new Bench();
        List<Report> brief = bench.listenAs(1, 1, 1_000);
        List<Report> greedy = bench.listenAs(1, 2, -1);
        List<Report> deaf = bench.listenAs(1, 3, 0);

        bench.listener.awake("a", 10_000);
        bench.listener.awake("b", 10_000);
        bench.runMillis(2_000);
        bench.listener.awake("c", 10_000);
        bench.runMillis(60_000);
        bench.listener.awake("d", 10_000);
        bench.runMillis(1_000);

        assertThat(brief)
                .singleElement()
                .satisfies(report -> assertThat(report.getWakeUps(1).getUntilMs() - report.getClockMs())
                        .isBetween(9_900L, 10_000L));
        assertThat(greedy)
                .flatMap(Report::getWakeUpsList)
                .map(WakeUp::getSensor)
                .containsExactly("a", "b", "c");
        assertThat(deaf).isEmpty();
        assertThat(bench.sentSeqs).isEmpty();
    }

    @Test
    void tellsNoWakeUpToAClusterThatItNoLongerServes() {
        Bench bench = new Bench();
        List<Report> other = bench.listenAs(1, 1, 60_000);
        List<Report> served = bench.listenAs(2, 2, 60_000);
        assertThat(bench.answers(2, "g1", List.of(bench.probe(1, 1_000)))).isTrue();

        bench.listener.awake("a", 10_000);
        bench.runMillis(1_000);

        assertThat(served).hasSize(1);
        assertThat(other).isEmpty();
    }

    @Test
    void dropsTheWakeUpsThatItHasNoRoomForAndThenGoesOn() {
        Bench bench = new Bench();
        List<Report> heard = bench.listenAs(1, 1, 60_000);

        IntStream.range(0, 3 * WakeUps.MOST_WAITING).forEach(n -> bench.listener.awake("s" + n, 10_000));
        bench.runMillis(1_000);
        bench.listener.awake("later", 10_000);
        bench.runMillis(1_000);

        assertThat(heard).map(Report::getWakeUpsCount).containsExactly(WakeUps.MOST_WAITING, 1);
    }

    @Test
    void ignoresGatewaysAndGarbage() {
        Bench bench = new Bench();
        bench.relay.receive(new Recorder(Role.GATEWAY, bench.reports), request("g1", List.of(bench.probe(1, 1_000))));
        bench.relay.receive(new Recorder(Role.SERVER, bench.reports), new byte[] {-1, -1, -1});
        bench.runMillis(200);

        assertThat(bench.reports).isEmpty();
        assertThat(bench.sentSeqs).isEmpty();
    }

    @Test
    void queuesASecondOfWorkAndRefusesTheRest() {
        Bench bench = new Bench();
        bench.ask(
                "g1",
                IntStream.range(0, 25)
                        .mapToObj(seq -> bench.probe(seq, seq < 17 ? 5_000 : 500))
                        .toList());
        bench.ask(
                "g1",
                List.of(bench.probe(99, 5_000).toBuilder().setSensor("nobody").build()));
        bench.runMillis(3_000);

        assertThat(bench.count(Result.RESULT_READING)).isEqualTo(17);
        assertThat(bench.count(Result.RESULT_EXPIRED)).isEqualTo(3);
        assertThat(bench.count(Result.RESULT_BUSY)).isEqualTo(5);
        assertThat(bench.count(Result.RESULT_UNKNOWN_SENSOR)).isEqualTo(1);
    }

    @Test
    void doesNotSettleAProbeThatTheRadioStillHolds() {
        Bench bench = new Bench();
        bench.ask("g1", List.of(bench.probe(1, 20)));
        bench.runMillis(50);
        bench.ask("g1", List.of());
        bench.runMillis(1);
        assertThat(bench.reports.getLast().getSettledMs()).isEqualTo(19);

        bench.runMillis(100);
        assertThat(bench.reports.getLast().getSettledMs()).isGreaterThan(20);
    }

    @Test
    void goesOnReadingBehindAProbeThatTheRadioHoldsForLong() {
        Bench bench = new Bench();
        bench.ask(
                "g1", List.of(bench.probe(0, 20).toBuilder().setSensor("stuck").build()));
        for (int request = 0; request < 101; request++) {
            long deadlineMillis = bench.nowMillis() + 500;
            bench.ask(
                    "g1",
                    IntStream.range(1_000 * request, 1_000 * (request + 1))
                            .mapToObj(seq -> bench.probe(seq, deadlineMillis).toBuilder()
                                    .setSensor("nobody")
                                    .build())
                            .toList());
            bench.runMillis(1_000);
        }
        bench.ask("g1", List.of(bench.probe(1, bench.nowMillis() + 500)));
        bench.runMillis(200);

        assertThat(bench.count(Result.RESULT_READING)).isEqualTo(1);
        assertThat(bench.reports.getLast().getSettledMs()).isEqualTo(19);
        bench.runMillis(3_600_000);
        assertThat(bench.reports.getLast().getSettledMs()).isGreaterThan(3_600_000);
    }

    @Property(tries = 100, seed = "1")
    void keepsItsRulesThroughRepeatsOverloadAndPauses(@ForAll long seed) {
        Bench bench = new Bench();
        SplittableRandom random = new SplittableRandom(seed);
        List<Probe> probes = new ArrayList<>();
        for (int step = 0; step < 400; step++) {
            probes.add(bench.probe(step, bench.nowMillis() + random.nextInt(2_000)));
            Probe repeat = probes.get(Math.max(0, step - random.nextInt(60)));
            bench.ask("g1", List.of(probes.getLast(), repeat));
            switch (random.nextInt(20)) {
                case 0 -> bench.machine.pause();
                case 1, 2 -> bench.machine.resume();
                default -> bench.runMillis(random.nextInt(120));
            }
        }
        bench.machine.resume();
        bench.runMillis(5_000);

        assertThat(bench.sentSeqs).doesNotHaveDuplicates().hasSizeGreaterThan(READS_PER_SECOND);
        assertThat(bench.outcomes()).extracting(Outcome::getSeq).doesNotHaveDuplicates();
        assertThat(bench.outcomes())
                .allMatch(outcome ->
                        bench.sentSeqs.contains(outcome.getSeq()) == (outcome.getResult() == Result.RESULT_READING));
        assertThat(bench.reports).extracting(Report::getSettledMs).isSorted();
        for (int i = 0; i < bench.sentSeqs.size(); i++) {
            assertThat(bench.sentMillis.get(i))
                    .isLessThan(probes.get(bench.sentSeqs.get(i).intValue()).getDeadlineMs());
            if (i >= READS_PER_SECOND) {
                assertThat(bench.sentMillis.get(i) - bench.sentMillis.get(i - READS_PER_SECOND))
                        .isGreaterThanOrEqualTo(1_000);
            }
        }
    }
}
