package org.harbinger.sim;

import java.time.Duration;
import java.util.SplittableRandom;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Role;
import org.harbinger.runtime.Uptime;
import org.jspecify.annotations.Nullable;

/** A simulated machine: a disk and clocks that last, and at most one process at a time. Faults are its methods. */
public final class Machine {
    private static final long MAX_CLOCK_ORIGIN_NANOS = Duration.ofDays(365).toNanos();

    private final Simulation simulation;
    private final int id;
    private final String name;
    private final Role role;
    private final int loops;
    private final SplittableRandom random;
    private final SimClock clock;
    private final SimDisk disk;
    private final CpuQuota quota;

    private @Nullable SimHost process;
    private boolean powered = true;
    private int powerCuts;
    private long poweredSinceNanos;
    private int credentials;
    private long maxLagNanos;
    private long heapBytes = 4L << 30;

    Machine(Simulation simulation, int id, String name, Role role, int loops, SplittableRandom random) {
        this.simulation = simulation;
        this.id = id;
        this.name = name;
        this.role = role;
        this.loops = loops;
        this.random = random;
        this.clock = new SimClock(simulation);
        this.quota = new CpuQuota(simulation);
        this.disk = new SimDisk(random.split());
    }

    /** Starts a new process, whose monotonic clock has a new origin. The machine must have none running. */
    public Host boot() {
        if (isUp()) {
            throw new IllegalStateException(name + " is already up");
        }
        if (!powered) {
            powered = true;
            powerCuts++;
            poweredSinceNanos = clock.oscillatorNanos();
        }
        process = new SimHost(this, random.nextLong(MAX_CLOCK_ORIGIN_NANOS));
        return process;
    }

    /** Kills the process. Its peers see their connections break, and its unsynced writes stay, still unsynced. */
    public void crash() {
        clock.startOscillator();
        if (process != null) {
            SimHost dying = process;
            process = null;
            dying.die();
        }
    }

    /** Kills the process silently and loses unsynced writes. The machine answers nothing until it boots. */
    public void losePower() {
        powered = false;
        crash();
        disk.losePower();
    }

    /** Freezes the process between two tasks. Its clocks run on. */
    public void pause() {
        if (process != null) {
            process.pause();
        }
    }

    /** Freezes the process as it next sends: after every check that it made, and before the frame leaves. */
    public void pauseAtNextSend() {
        if (process != null) {
            process.pauseAtNextSend();
        }
    }

    /** Freezes the process, and stops its monotonic clock and its timers. The wall clock runs on. */
    public void suspend() {
        if (process != null) {
            process.pause();
            clock.stopOscillator();
        }
    }

    /** Ends any kind of pause, or a suspend. */
    public void resume() {
        clock.startOscillator();
        if (process != null) {
            process.resume();
        }
    }

    /** Delays each task by up to {@code maxLag}, as a busy CPU would, so that loops overtake one another. */
    public void lag(Duration maxLag) {
        maxLagNanos = maxLag.toNanos();
    }

    /** Stops the process for this long in every 100 ms, as a CPU quota would. Zero ends that. */
    public void throttle(Duration stop) {
        quota.set(stop);
    }

    CpuQuota quota() {
        return quota;
    }

    /** Holds up the process's last loop, as one long task would, while the others run. */
    public void stallLastLoop(Duration length) {
        if (process != null) {
            ((SimLoop) process.loops().getLast()).stalledUntilNanos = simulation.nowNanos() + length.toNanos();
        }
    }

    /** Puts the process's new connections on its first loop. A real server has none on the loops that can be held up. */
    public void keepConnectionsOnFirstLoop() {
        if (process != null) {
            process.spreadsConnections = false;
        }
    }

    /** Holds up the process's background work, as tasks that take this long would. */
    public void stallBackground(Duration length) {
        if (process != null) {
            process.backgroundLoop().stalledUntilNanos = simulation.nowNanos() + length.toNanos();
        }
    }

    /** Gives it the credentials of another {@code harbinger init}. No frame passes between machines that have different ones. */
    public void setCredentials(int number) {
        credentials = number;
    }

    /** 0 at first. */
    public int credentials() {
        return credentials;
    }

    /** Sets the heap that the process is told that it has. */
    public void setHeapBytes(long bytes) {
        heapBytes = bytes;
    }

    long heapBytes() {
        return heapBytes;
    }

    /** Whether a process exists, paused or not. */
    public boolean isUp() {
        return process != null;
    }

    public boolean isPaused() {
        return process != null && process.isPaused();
    }

    public String name() {
        return name;
    }

    public SimClock clock() {
        return clock;
    }

    public SimDisk disk() {
        return disk;
    }

    @Override
    public String toString() {
        return name;
    }

    Uptime uptime() {
        return new Uptime(
                ((long) id << Integer.SIZE) + powerCuts,
                Duration.ofNanos(clock.oscillatorNanos() - poweredSinceNanos).toMillis());
    }

    long drawLagNanos() {
        return maxLagNanos == 0 ? 0 : random.nextLong(maxLagNanos);
    }

    Simulation simulation() {
        return simulation;
    }

    int id() {
        return id;
    }

    public Role role() {
        return role;
    }

    int loops() {
        return loops;
    }

    boolean isPowered() {
        return powered;
    }

    SplittableRandom random() {
        return random;
    }
}
