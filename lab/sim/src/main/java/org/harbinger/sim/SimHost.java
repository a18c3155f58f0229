package org.harbinger.sim;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.CpuTimes;
import org.harbinger.runtime.Disk;
import org.harbinger.runtime.Endpoint;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Network;
import org.harbinger.runtime.Receiver;
import org.harbinger.runtime.Uptime;

/** One life of a process on a {@link Machine}. Once it is dead, nothing that it does has any effect. */
final class SimHost implements Host, Clock, Network {
    /** What socket buffers hold for a paused process. Further frames are lost. */
    private static final int MAX_BACKLOG_FRAMES = 4_096;

    private static final long MAX_BACKGROUND_DELAY_NANOS = 2_000_000;

    private enum State {
        RUNNING,
        PAUSED,
        DEAD
    }

    private final Machine machine;
    private final Simulation simulation;
    private final long clockOriginNanos;
    private final List<SimLoop> loops = new ArrayList<>();
    private final List<Loop> publicLoops;
    private final SimLoop backgroundLoop;
    boolean spreadsConnections = true;
    private final Disk disk;
    private final List<SimEndpoint> endpoints = new ArrayList<>();
    private final List<PendingTask> backlog = new ArrayList<>();
    private final List<Runnable> heldSends = new ArrayList<>();

    private State state = State.RUNNING;
    private boolean pauseAtNextSend;
    private int backlogFrames;
    private int connections;

    SimHost(Machine machine, long clockOriginNanos) {
        this.machine = machine;
        this.simulation = machine.simulation();
        this.clockOriginNanos = clockOriginNanos;
        for (int i = 0; i < machine.loops(); i++) {
            loops.add(new SimLoop(simulation, this));
        }
        this.publicLoops = List.copyOf(loops);
        this.backgroundLoop = new SimLoop(simulation, this);
        this.disk = new MountedDisk(machine.disk(), this);
    }

    @Override
    public Clock clock() {
        return this;
    }

    @Override
    public long monotonicNanos() {
        return clockOriginNanos + machine.clock().oscillatorNanos();
    }

    @Override
    public long wallMillis() {
        return machine.clock().wallMillis();
    }

    @Override
    public Optional<Uptime> uptime() {
        return Optional.of(machine.uptime());
    }

    /** Tasks take no time here, and only a quota starves them. */
    @Override
    public CpuTimes cpuTimes() {
        return new CpuTimes(0, machine.quota().starvedNanos());
    }

    @Override
    public List<Loop> loops() {
        return publicLoops;
    }

    @Override
    public long heapBytes() {
        return machine.heapBytes();
    }

    @Override
    public Executor background() {
        return task ->
                inBackgroundAt(simulation.nowNanos() + machine.random().nextLong(MAX_BACKGROUND_DELAY_NANOS), task);
    }

    @Override
    public RandomGenerator newRandom() {
        return machine.random().split();
    }

    @Override
    public Network network() {
        return this;
    }

    @Override
    public Endpoint listen(String hostPort, Receiver receiver) {
        SimEndpoint endpoint = simulation.network().bind(this, hostPort, receiver);
        endpoints.add(endpoint);
        return endpoint;
    }

    @Override
    public Endpoint dial(Receiver receiver) {
        SimEndpoint endpoint = new SimEndpoint(this, "", receiver);
        endpoints.add(endpoint);
        return endpoint;
    }

    @Override
    public Disk disk() {
        return disk;
    }

    @Override
    public void halt(String why, Throwable cause) {
        throw fail(why, cause);
    }

    @Override
    public String toString() {
        return machine.name();
    }

    /** Ends this process and puts the reason on record, unless it has already ended. */
    Halt fail(String why, Throwable cause) {
        Halt halt = new Halt(machine, why, cause);
        if (isAlive()) {
            machine.crash();
            simulation.recordHalt(halt);
        }
        return halt;
    }

    /** Whether {@code event} may run now. A paused process keeps it for later. */
    boolean admit(PendingTask event) {
        if (state == State.PAUSED && (event.cause != PendingTask.Cause.FRAME || backlogFrames++ < MAX_BACKLOG_FRAMES)) {
            backlog.add(event);
        }
        long earlyNanos = Math.max(
                event.dueAwakeNanos - machine.clock().awakeNanos(),
                Math.max(
                        event.loop.stalledUntilNanos - simulation.nowNanos(),
                        machine.quota().waitNanos()));
        if (state == State.RUNNING && earlyNanos > 0) { // A suspend has put the timer off, or the loop is stalled.
            simulation.enqueue(simulation.nowNanos() + earlyNanos, event);
            return false;
        }
        return state == State.RUNNING;
    }

    /** Whether a frame may leave now. If not, the caller hands its send to {@link #hold}. */
    boolean maySend() {
        if (pauseAtNextSend) {
            pause();
        }
        return state == State.RUNNING;
    }

    void hold(Runnable send) {
        if (isAlive()) {
            heldSends.add(send);
        }
    }

    void pause() {
        pauseAtNextSend = false;
        state = State.PAUSED;
    }

    void pauseAtNextSend() {
        pauseAtNextSend = true;
    }

    void resume() {
        pauseAtNextSend = false;
        state = State.RUNNING;
        heldSends.forEach(Runnable::run);
        heldSends.clear();
        if (machine.random().nextBoolean()) {
            // A woken process may serve its queued work before any timer tells it that time has passed.
            backlog.sort(Comparator.comparing(event -> event.cause));
        }
        simulation.enqueueFirst(backlog);
        backlog.clear();
        backlogFrames = 0;
    }

    void die() {
        state = State.DEAD;
        backlog.clear();
        heldSends.clear();
        endpoints.forEach(SimEndpoint::close);
    }

    void inBackgroundAt(long timeNanos, Runnable task) {
        backgroundLoop.add(timeNanos, PendingTask.Cause.TASK, task);
    }

    SimLoop backgroundLoop() {
        return backgroundLoop;
    }

    /** The loop for a new connection: each in turn. */
    SimLoop nextLoop() {
        return spreadsConnections ? loops.get(connections++ % loops.size()) : loops.getFirst();
    }

    boolean isAlive() {
        return state != State.DEAD;
    }

    boolean isPaused() {
        return state == State.PAUSED;
    }

    Machine machine() {
        return machine;
    }
}
