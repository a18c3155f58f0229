package org.harbinger.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.protocol.wire.Arming;
import org.harbinger.protocol.wire.Outcome;
import org.harbinger.protocol.wire.Probe;
import org.harbinger.protocol.wire.Report;
import org.harbinger.protocol.wire.Request;
import org.harbinger.protocol.wire.Result;
import org.harbinger.protocol.wire.SensorSeq;
import org.harbinger.protocol.wire.Watch;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Peer;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A relay with one sensor, which read 7 and was armed at 4.5 by probe 100. */
@Tag("fast")
final class RelayArmsTest implements Radio, Peer {
    private static final int GAP_MILLIS = 300_000;
    private static final Arm ARM = Arm.newBuilder()
            .addEdges(4.5)
            .setMostReports(63)
            .setGapMs(GAP_MILLIS)
            .setBurst(3)
            .setLifeMs(3_600_000)
            .setTopic("docks")
            .setKey(5)
            .build();

    private final Simulation simulation = new Simulation(1);
    private final Machine machine = simulation.addMachine("g", Role.GATEWAY, 1);
    private final List<Report> reports = new ArrayList<>();
    private final Relay relay;
    private Listener listener;
    private long repeatSpanMillis;
    private boolean busy;

    RelayArmsTest() {
        Host host = machine.boot();
        relay = new Relay("g", 10, this, host.clock(), host.loops().getFirst(), host.newRandom());
        long bootId = ask(Request.newBuilder()).getBootId();
        ask(Request.newBuilder()
                .addProbes(Probe.newBuilder()
                        .setSensor("s")
                        .setSeq(100)
                        .setBootId(bootId)
                        .setDeadlineMs(1_000)
                        .setArm(ARM)));
    }

    @Test
    void keepsTheLatestCrossingForWhoeverWatchesItsKeyUntilItIsSaved() {
        assertThat(report(101, 3)).isTrue();
        assertThat(report(102, 6)).isTrue();
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(watch("docks", 0, 5)).isEmpty();
        assertThat(watch("bays", 0, 9)).isEmpty();
        Outcome crossing = watch("docks", 5, 9).getFirst();
        assertThat(crossing.getValue()).isEqualTo(6);
        assertThat(crossing.getResult()).isEqualTo(Result.RESULT_STALE_READING);
        assertThat(crossing.getAgeMs()).isGreaterThanOrEqualTo(30_000);

        ask(Request.newBuilder().addSaved(seq(101)));
        assertThat(watch("docks", 5, 9)).hasSize(1);
        ask(Request.newBuilder().addSaved(seq(102)));
        assertThat(watch("docks", 5, 9)).isEmpty();
    }

    @Test
    void passesOnALastReportsValueAndEndsItsArm() {
        listener.heard("s", 101, Reply.fresh(3).with(Hold.ENDED), _ -> {});
        simulation.runFor(Duration.ofMillis(1));

        Outcome crossing = watch("docks", 0, 9).getFirst();
        assertThat(crossing.getValue()).isEqualTo(3);
        assertThat(crossing.getArming()).isEqualTo(Arming.ARMING_ENDED);
    }

    @Test
    void sendsAWatcherEachReportAtOnceButNotItsRepeats() {
        watch("docks", 0, 9);
        reports.clear();
        report(101, 3);
        assertThat(report(101, 3)).isTrue();

        assertThat(reports).hasSize(1);
        assertThat(reports.getFirst().getCrossings(0).getSeq()).isEqualTo(101);
    }

    @Test
    void saysHowLongAReportMayHaveWaitedForItOrBeenRepeated() {
        simulation.runFor(Duration.ofMinutes(1));
        report(101, 3);
        assertThat(watch("docks", 0, 9).getFirst().getDoubtMs()).isZero();

        machine.pause();
        simulation.runFor(Duration.ofSeconds(30));
        machine.resume();
        simulation.runFor(Duration.ofMillis(100));
        report(102, 7);
        assertThat(watch("docks", 0, 9).getFirst().getDoubtMs()).isBetween(30_000, 33_000);

        simulation.runFor(Duration.ofSeconds(9)); // A radio that stood still too may be this slow to pass one on.
        report(103, 3);
        assertThat(watch("docks", 0, 9).getFirst().getDoubtMs()).isBetween(39_000, 43_000);

        simulation.runFor(Duration.ofSeconds(5));
        repeatSpanMillis = 45_000;
        report(104, 7);
        assertThat(watch("docks", 0, 9).getFirst().getDoubtMs()).isEqualTo(45_000);
    }

    @Test
    void passesOnTheReportThatEndsADroppedArm() {
        ask(Request.newBuilder().addDropped(seq(100)));

        assertThat(report(101, 3)).isFalse();
        assertThat(watch("docks", 0, 9)).extracting(Outcome::getArming).containsExactly(Arming.ARMING_ENDED);
    }

    @Test
    void endsAnArmThatNoServerHasWatchedForThreeMinutes() {
        simulation.runFor(Duration.ofMinutes(10));
        watch("docks", 0, 9);
        simulation.runFor(Duration.ofSeconds(179));
        assertThat(report(101, 3)).isTrue();

        simulation.runFor(Duration.ofSeconds(2));
        assertThat(report(102, 7)).isFalse();
        assertThat(watch("docks", 0, 9)).extracting(Outcome::getArming).containsExactly(Arming.ARMING_ENDED);
    }

    @Test
    void rejectsASensorThatIgnoresItsEdges() {
        List<Boolean> answers = new ArrayList<>();
        for (int report = 1; report <= 3; report++) {
            simulation.runFor(Duration.ofMinutes(10));
            watch("docks", 0, 9);
            answers.add(report(100 + report, 7 + report));
        }

        assertThat(answers).containsExactly(true, true, false);
        assertThat(watch("docks", 0, 9)).extracting(Outcome::getArming).containsExactly(Arming.ARMING_BROKEN);
    }

    @Test
    void anArmThatTheRadioDidNotSendLeavesTheOldOneAsItWas() {
        busy = true;
        long bootId = ask(Request.newBuilder()).getBootId();
        Probe.Builder unsent = Probe.newBuilder()
                .setSensor("s")
                .setBootId(bootId)
                .setDeadlineMs(1_000)
                .setArm(ARM.toBuilder().setKey(6));

        ask(Request.newBuilder().addProbes(unsent.setSeq(164)));
        assertThat(report(101, 3)).isTrue();
        assertThat(watch("docks", 0, 9)).extracting(Outcome::getKey).containsExactly(5L);

        ask(Request.newBuilder().addDropped(seq(164)));
        simulation.runFor(Duration.ofMillis(200));
        ask(Request.newBuilder().addProbes(unsent.setSeq(228)));
        assertThat(report(102, 7)).as("it stays dropped").isFalse();
    }

    @Test
    void rejectsASensorThatIgnoresItsGap() {
        int accepted = 0;
        while (report(101 + accepted, accepted % 2 * 7)) {
            accepted++;
        }

        assertThat(accepted).isEqualTo(5);
        assertThat(watch("docks", 0, 9)).extracting(Outcome::getArming).containsExactly(Arming.ARMING_BROKEN);
    }

    @Property(seed = "1", tries = 50)
    void neverBlamesASensorThatSpendsAllItEarnsOverALossyRadio(@ForAll long seed) {
        RelayArmsTest bench = new RelayArmsTest();
        SplittableRandom random = new SplittableRandom(seed);
        int number = 1;
        while (number < 60) {
            int saved = random.nextInt(1, 4);
            bench.simulation.runFor(Duration.ofMillis((long) saved * GAP_MILLIS));
            bench.watch("docks", 0, 9);
            for (; saved > 0; saved--) {
                assertThat(bench.report(100 + number, number % 2 == 1 ? 3 : 7)).isTrue();
                number += random.nextInt(10) == 0 ? 0 : 1;
            }
        }
    }

    private boolean report(long seq, double value) {
        List<Boolean> answers = new ArrayList<>();
        listener.heard("s", seq, Reply.fresh(value), answers::add);
        simulation.runFor(Duration.ofMillis(1));
        return answers.getFirst();
    }

    private List<Outcome> watch(String topic, long fromKey, long toKey) {
        Watch.Builder watch =
                Watch.newBuilder().setTopic(topic).setFromKey(fromKey).setToKey(toKey);
        return ask(Request.newBuilder().setWatch(watch)).getCrossingsList();
    }

    private static SensorSeq.Builder seq(long seq) {
        return SensorSeq.newBuilder().setSensor("s").setSeq(seq);
    }

    private Report ask(Request.Builder request) {
        relay.receive(this, request.setGateway("g").build().toByteArray());
        simulation.runFor(Duration.ofMillis(1));
        return reports.getLast();
    }

    @Override
    public boolean reaches(String sensor) {
        return true;
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        done.accept(Reply.fresh(7));
    }

    @Override
    public void transmit(String sensor, long seq, Arm arm, Consumer<Reply> done) {
        done.accept(
                busy
                        ? new Reply(Result.RESULT_BUSY, 0, OptionalLong.empty())
                        : Reply.fresh(7).with(Hold.ARMED));
    }

    @Override
    public long repeatSpanMillis() {
        return repeatSpanMillis;
    }

    @Override
    public void listen(Listener next) {
        listener = next;
    }

    @Override
    public Role role() {
        return Role.SERVER;
    }

    @Override
    public void send(byte[] frame) {
        try {
            reports.add(Report.parseFrom(frame));
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }
}
