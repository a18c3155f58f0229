package org.harbinger.lab.trial;

import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.CpuTimes;
import org.harbinger.runtime.Disk;
import org.harbinger.runtime.Endpoint;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Identity;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Network;
import org.harbinger.runtime.Peer;
import org.harbinger.runtime.Receiver;
import org.harbinger.runtime.Role;
import org.harbinger.runtime.Uptime;
import org.jspecify.annotations.Nullable;

/**
 * A real host that a trial can cut off, or whose wall clock it can move, with no privileges and no switch in the
 * product. A cut loses every frame to and from servers and gateways, without a hint. Apps still reach the server, so
 * it has every chance to give a stale answer.
 */
public final class FaultyHost implements Host, Clock, Network {
    static final String CUT = "cut";
    static final String RECONNECT = "reconnect";
    /** Followed by how many milliseconds the wall clock is to be ahead. */
    static final String SHIFT = "shift ";

    private final Host real;
    private volatile boolean cut;
    private volatile long shiftMillis;

    /** Wraps {@code real}, and obeys the lines of {@code commands}. */
    public FaultyHost(Host real, InputStream commands) {
        this.real = real;
        BufferedReader reader = new BufferedReader(new InputStreamReader(commands, StandardCharsets.UTF_8));
        Thread.ofPlatform().name("faults").daemon().start(() -> reader.lines().forEach(this::obey));
    }

    void obey(String command) {
        if (command.startsWith(SHIFT)) {
            shiftMillis = Long.parseLong(command.substring(SHIFT.length()));
        } else {
            cut = command.equals(CUT);
        }
    }

    @Override
    public long monotonicNanos() {
        return real.clock().monotonicNanos();
    }

    @Override
    public long wallMillis() {
        return real.clock().wallMillis() + shiftMillis;
    }

    @Override
    public Endpoint listen(String hostPort, Receiver receiver) {
        return new GatedEndpoint(this, real.network().listen(hostPort, new GatedReceiver(this, receiver)));
    }

    @Override
    public Endpoint dial(Receiver receiver) {
        return new GatedEndpoint(this, real.network().dial(new GatedReceiver(this, receiver)));
    }

    @Override
    public Clock clock() {
        return this;
    }

    @Override
    public Optional<Uptime> uptime() {
        return real.uptime();
    }

    @Override
    public CpuTimes cpuTimes() {
        return real.cpuTimes();
    }

    @Override
    public void exercise(double cores, long nanos) {
        real.exercise(cores, nanos);
    }

    @Override
    public Network network() {
        return this;
    }

    @Override
    public List<Loop> loops() {
        return real.loops();
    }

    @Override
    public List<Loop> queryLoops() {
        return real.queryLoops();
    }

    @Override
    public Loop networkLoop() {
        return real.networkLoop();
    }

    @Override
    public long heapBytes() {
        return real.heapBytes();
    }

    @Override
    public Executor background() {
        return real.background();
    }

    @Override
    public Executor fileWork() {
        return real.fileWork();
    }

    @Override
    public Executor diskWriter() {
        return real.diskWriter();
    }

    @Override
    public RandomGenerator newRandom() {
        return real.newRandom();
    }

    @Override
    public Disk disk() {
        return real.disk();
    }

    @Override
    public void halt(String why, Throwable cause) {
        real.halt(why, cause);
    }

    private void unlessCut(Runnable traffic) {
        if (!cut) {
            traffic.run();
        }
    }

    private record GatedEndpoint(FaultyHost host, Endpoint real) implements Endpoint {
        @Override
        public String address() {
            return real.address();
        }

        @Override
        public void send(String hostPort, @Nullable Identity to, byte[] frame) {
            host.unlessCut(() -> real.send(hostPort, to, frame));
        }

        @Override
        public void close() {
            real.close();
        }
    }

    private record GatedReceiver(FaultyHost host, Receiver real) implements Receiver {
        @Override
        public void receive(Peer from, byte[] frame) {
            host.unlessCut(() -> real.receive(new GatedPeer(host, from), frame));
        }

        @Override
        public void unreachable(String hostPort) {
            host.unlessCut(() -> real.unreachable(hostPort));
        }
    }

    private record GatedPeer(FaultyHost host, Peer real) implements Peer {
        @Override
        public Role role() {
            return real.role();
        }

        @Override
        public boolean mayBe(String name) {
            return real.mayBe(name);
        }

        @Override
        public void send(byte[] frame) {
            host.unlessCut(() -> real.send(frame));
        }
    }
}
