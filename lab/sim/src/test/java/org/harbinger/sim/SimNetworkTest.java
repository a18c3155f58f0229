package org.harbinger.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.runtime.Endpoint;
import org.harbinger.runtime.Peer;
import org.harbinger.runtime.Receiver;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class SimNetworkTest {
    private static final Duration MILLI = Duration.ofMillis(1);
    private static final NetworkConditions ROUGH =
            new NetworkConditions(MILLI, MILLI, 0.1, 0.1, 0.1, MILLI.multipliedBy(50));

    /** A dialler that sends numbers to a listener that echoes them. */
    private static final class Pair implements Receiver {
        final Simulation simulation;
        final Machine a;
        final Machine b;
        final Endpoint dialler;
        final List<Byte> heard = new ArrayList<>();
        final List<Byte> echoed = new ArrayList<>();
        int refusals;

        Pair(long seed) {
            simulation = new Simulation(seed);
            a = simulation.addMachine("a", Role.SERVER, 2);
            b = simulation.addMachine("b", Role.GATEWAY, 2);
            dialler = a.boot().network().dial(this);
            bootListener();
        }

        void bootListener() {
            b.boot().network().listen("b:1", (from, frame) -> {
                heard.add(frame[0]);
                from.send(frame);
            });
        }

        Pair send(int from, int to) {
            for (int i = from; i < to; i++) {
                dialler.send("b:1", new byte[] {(byte) i});
            }
            simulation.runFor(Duration.ofSeconds(1));
            return this;
        }

        @Override
        public void receive(Peer from, byte[] frame) {
            assertThat(from.role()).isEqualTo(Role.GATEWAY);
            echoed.add(frame[0]);
        }

        @Override
        public void unreachable(String hostPort) {
            refusals++;
        }
    }

    private final Pair pair = new Pair(1);

    @Test
    void aCalmNetworkDeliversEverythingInOrder() {
        assertThat(pair.send(0, 100).echoed).hasSize(100).isSorted();
    }

    @Test
    void aRoughNetworkLosesRepeatsAndReordersTheSameWayForOneSeed() {
        Pair first = rough(7);

        assertThat(first.heard.stream().distinct().count()).isLessThan(100).isLessThan(first.heard.size());
        assertThat(first.heard).isNotEqualTo(first.heard.stream().sorted().toList());
        assertThat(rough(7).simulation.fingerprint()).isEqualTo(first.simulation.fingerprint());
        assertThat(rough(8).simulation.fingerprint()).isNotEqualTo(first.simulation.fingerprint());
    }

    @Test
    void aOneWayCutIsSilentAndOneWay() {
        pair.simulation.network().cut(pair.b, pair.a);
        pair.send(0, 1).simulation.network().heal();
        pair.send(1, 2);

        assertThat(pair.heard).containsExactly((byte) 0, (byte) 1);
        assertThat(pair.echoed).containsExactly((byte) 1);
        assertThat(pair.refusals).isZero();
    }

    @Test
    void aCrashIsNoticedButALossOfPowerIsNot() {
        pair.send(0, 1).b.losePower();
        assertThat(pair.send(1, 2).refusals).isZero();

        pair.bootListener();
        pair.send(2, 3).b.crash();

        assertThat(pair.send(0, 0).refusals).isOne();
        assertThat(pair.echoed).containsExactly((byte) 0, (byte) 2);
    }

    @Test
    void aProcessPausedAtItsSendSendsWhenItWakes() {
        pair.b.pauseAtNextSend();
        pair.send(0, 2);
        assertThat(pair.heard).containsExactly((byte) 0);
        assertThat(pair.echoed).isEmpty();

        pair.b.resume();

        assertThat(pair.send(0, 0).echoed).containsExactly((byte) 0, (byte) 1);
    }

    @Test
    void aThinLinkQueuesTenSecondsOfFramesAndLosesTheRest() {
        pair.simulation.network().thin(pair.a, 2);

        assertThat(pair.send(0, 100).heard).hasSize(1);

        pair.simulation.runFor(Duration.ofMinutes(1));
        assertThat(pair.heard).hasSize(21);
    }

    private static Pair rough(long seed) {
        Pair pair = new Pair(seed);
        pair.simulation.network().setConditions(ROUGH);
        return pair.send(0, 100);
    }
}
