package org.harbinger.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one queue in which a loop's costly work waits. Confined to its loop, but for {@link Job#hold}, {@link #isBackedUp} and {@link #backlogNanos}.
 *
 * <p>Each app has a line for its small jobs and one for its large. The line that has used least of the loop's time goes
 * next (Goyal, Vin and Cheng, "Start-time fair queueing", 1996), in short turns between which the loop reads its
 * sockets. Nothing runs while the network has yet to carry what was sent before.
 *
 * <p>A {@link Burst} waits its turn. A line that stands without shrinking is an overload (after Nichols and Jacobson,
 * "Controlling queue delay", 2012), and until it has been calm again it takes only what it can start almost at once.
 *
 * <p>A line serves one job until it has no step left, so few jobs are half done at a time. A job that turns out to be long moves to
 * its app's third line, where {@link LongJobs} bounds its whole time. Only that line sheds a job that has begun.
 */
public final class FairQueue {
    private static final Logger LOG = LoggerFactory.getLogger(FairQueue.class);
    private static final long TURN_NANOS = 1_000_000;
    /**
     * Refusals may take this many times as much of the loop as work does. A loop that falls behind with them makes every
     * caller late, those that it answers too.
     */
    private static final int SOCKET_SHARES = 2;

    /** One look takes in only so many sockets. After one in which this many requests were refused, more are probably waiting. */
    private static final int BUSY_LOOK_REFUSALS = NettyTransport.SOCKETS_A_LOOK / 2;

    private static final long LONGEST_TURN_NANOS = 16_000_000;
    /** What any step is charged, so that lines take turns on a clock that work does not move. */
    private static final long LEAST_STEP_NANOS = 5_000;

    /** A line whose first step has waited less is not standing. */
    private static final long SHORT_WAIT_NANOS = 20_000_000;

    /** Most of what the slowest 1% of searches may take. */
    private static final long BACKED_UP_WAIT_NANOS = 8_000_000;

    private static final long BACKED_UP_MEMORY_NANOS = 100_000_000;

    /** A line that has stood for this long is more than a pause's backlog, and counts as pressed for a while. */
    private static final long PRESSED_AFTER_NANOS = 100_000_000;

    private static final long PRESSED_FOR_NANOS = 1_000_000_000;

    /** A line that has run no step for this long has been held up, or its caller has. */
    private static final long PAUSE_NANOS = 100_000_000;
    /** A line that stands this soon afterwards may hold only what piled up meanwhile. */
    private static final long AFTER_PAUSE_NANOS = 500_000_000;

    /** Steps are costly when they take this many times what is usual in their line. */
    private static final double COSTLY_TIMES = 1.1;
    /** About how many steps the usual cost is a mean of, and how many the recent cost. */
    private static final int USUAL_STEPS = 4096;

    private static final int RECENT_STEPS = 256;

    /** A cold server's line would grow for longer than any caller waits, so it has only this much patience. */
    private static final long COLD_WAIT_NANOS = 300_000_000;

    /** The network counts as the limit for this long after it was last full. */
    private static final long NETWORK_BOUND_NANOS = 1_000_000_000;

    /** In an overload a line takes jobs that should start this soon. */
    private static final long OVERLOAD_WAIT_NANOS = 20_000_000;
    /** The network takes answers in bursts, and would idle between them with a shorter line. */
    private static final long NETWORK_OVERLOAD_WAIT_NANOS = 40_000_000;
    /** It sheds those that wait this long all the same. That should be rare, since it makes a refusal late. */
    private static final long OVERLOAD_TIMEOUT_NANOS = 50_000_000;

    /** An overload is over when nothing has been refused for this long. */
    private static final long CALM_NANOS = 750_000_000;

    private static final long NETWORK_CALM_NANOS = 4_000_000_000L;
    /** A step that gives way takes its place in line as if it had come this much later. */
    private static final long GIVING_WAY_NANOS = 20_000_000;

    /** A job is long once it has run this long without a break. Unless its app is sending too many such, it takes a few steps too, since a pause can stretch any one. */
    private static final long LONG_JOB_NANOS = 5_000_000;

    private static final int LONG_JOB_STEPS = 4;

    /** When a large job proves long and is refused, its line takes no new one for this many times as long as it ran. That bounds the waste. */
    private static final int RESTING_TIMES = 8;

    private static final long LONGEST_REST_NANOS = 500_000_000;

    private static final long PACE_PERIOD_NANOS = 100_000_000;
    private static final int FEWEST_ALLOWED_STEPS = 24;
    private static final int BEGUN_LINE_TIMES = 2;

    /** The answers that may be queued in a congested network: a tenth of a second of 100 Mbit/s. */
    private static final long WINDOW_BYTES = 1_000_000;

    private static final long WINDOW_LOOK_NANOS = 2_000_000;
    /** Of one line, those that wait for something else included. */
    private static final int MOST_JOBS = 16_384;
    /** Less is not counted: it is small beside what the request is charged for itself. */
    private static final int LEAST_COUNTED_BYTES = 2 << 10;

    /** A piece of a job. */
    public interface Step {
        void run();

        /** Called instead of {@link #run} if the job has been shed or closed. */
        void drop();

        /** {@link #run} has thrown, which ends this job and nothing else. */
        default void threw(RuntimeException bug) {
            LOG.error("A request failed", bug);
            drop();
        }
    }

    /** One of a job's waiting steps. */
    private static final class Queued {
        final Step step;

        @Nullable
        Queued next;

        Queued(Step step) {
            this.step = step;
        }
    }

    /** One line's jobs that have steps waiting, in the order in which they will run. A job whose steps were dropped is passed over. */
    private static final class Order {
        private final Deque<Job> urgent = new ArrayDeque<>();
        private final Deque<Job> givingWay = new ArrayDeque<>();

        void addLast(Job job) {
            (job.givesWay ? givingWay : urgent).addLast(job);
        }

        void addFirst(Job job) {
            (job.givesWay ? givingWay : urgent).addFirst(job);
        }

        Job getFirst() {
            return next().getFirst();
        }

        Job removeFirst() {
            return next().removeFirst();
        }

        void clear() {
            urgent.clear();
            givingWay.clear();
        }

        private Deque<Job> next() {
            passOverDropped(urgent);
            passOverDropped(givingWay);
            if (urgent.isEmpty() || givingWay.isEmpty()) {
                return urgent.isEmpty() ? givingWay : urgent;
            }
            return urgent.getFirst().sinceNanos - givingWay.getFirst().sinceNanos > GIVING_WAY_NANOS
                    ? givingWay
                    : urgent;
        }

        private static void passOverDropped(Deque<Job> jobs) {
            while (!jobs.isEmpty() && jobs.getFirst().first == null) {
                jobs.removeFirst();
            }
        }
    }

    private record AppLines(Entrance small, Entrance large) {}

    private final Loop loop;
    private final Clock clock;
    private final Uplink uplink;
    private final ByteBudget budget;
    /** By app. Only the operator makes apps, so it stays small. */
    private final Map<String, AppLines> lines = new HashMap<>();

    private final List<Line> waiting = new ArrayList<>();
    /** Jobs that are closed, and whose steps have yet to be dropped. That is done before any other step runs. */
    private final Deque<Job> closing = new ArrayDeque<>();

    private final Runnable turn = this::turn;
    private long leastUsedNanos;
    private long turnEndedNanos;
    /** Since when there has been work, and no turn. */
    private long waitingFromNanos;

    private long networkFullNanos;
    private volatile long backedUpUntilNanos;
    private volatile long backlogNanos;
    private volatile boolean cold;
    private int refusedInLook;
    private boolean turnDue;
    private @Nullable Step running;

    /** Its jobs may {@link Job#hold} what {@code budget} allows. */
    public FairQueue(Loop loop, Clock clock, Uplink uplink, ByteBudget budget) {
        this.loop = loop;
        this.clock = clock;
        this.uplink = uplink;
        this.budget = budget;
        this.backedUpUntilNanos = clock.monotonicNanos();
        this.networkFullNanos = clock.monotonicNanos() - NETWORK_BOUND_NANOS;
    }

    public Loop loop() {
        return loop;
    }

    public ByteBudget budget() {
        return budget;
    }

    /** Opens a job, or gives null if its line is overloaded. */
    public @Nullable Job admit(String app, boolean large) {
        return admit(app, large, false);
    }

    /** A job that another server has {@code begun} goes before new ones, since refusing it wastes that work too. */
    public @Nullable Job admit(String app, boolean large, boolean begun) {
        Entrance line = lineOf(app, large);
        long nowNanos = clock.monotonicNanos();
        return (begun || !line.isResting(nowNanos)) && line.hasRoom(begun ? BEGUN_LINE_TIMES : 1, nowNanos)
                ? new Job(line, budget.open(app, large ? ByteBudget.Share.LARGE : ByteBudget.Share.SMALL), begun)
                : null;
    }

    /**
     * Opens a large job that is never refused or shed. It is for work that was admitted earlier and is repeated one job at a time,
     * and so slows down by itself in an overload.
     */
    public Job readmit(String app) {
        Job job = new Job(lineOf(app, true), budget.open(app, ByteBudget.Share.LARGE), true);
        job.entrance.coming--;
        job.neverShed();
        return job;
    }

    /** Whether even a small job would be refused, so that a request need not be read any further. It counts as refused. */
    public boolean turnsAway(String app) {
        return !lineOf(app, false).hasRoom(1, clock.monotonicNanos());
    }

    /** Whether a recent turn left work that had waited for long, so that other work should give way. Thread-safe. */
    public boolean isBackedUp() {
        return backedUpUntilNanos - clock.monotonicNanos() > 0;
    }

    /** About how long the steps would take that the last turn left waiting. Thread-safe. */
    public long backlogNanos() {
        return backlogNanos;
    }

    /**
     * While the server's code is still being compiled, a standing line is no burst. It then takes what it can start at once,
     * which is more with each second, and refuses the rest. Thread-safe.
     */
    public void setCold(boolean cold) {
        this.cold = cold;
    }

    /** Whether the caller runs inside a step, and so has had its turn. */
    public boolean inStep() {
        return running != null;
    }

    private Entrance lineOf(String app, boolean large) {
        AppLines own = lines.get(app);
        if (own == null) {
            LongLine longLine = new LongLine();
            own = new AppLines(new Entrance(longLine), new Entrance(longLine));
            own.large.sharesWith = longLine;
            longLine.sharesWith = own.large;
            lines.put(app, own);
        }
        return large ? own.large : own.small;
    }

    /**
     * Takes a turn now, if work has waited for its share of the loop. Call it before each request is read: in a flood one
     * look at the sockets lasts so long that every job admitted during it would be shed, and nothing answered.
     */
    public void catchUp() {
        if (!inStep() && isOwedTurn()) {
            work();
        }
    }

    private boolean isOwedTurn() {
        return !waiting.isEmpty() && clock.monotonicNanos() - waitingFromNanos >= SOCKET_SHARES * TURN_NANOS;
    }

    private void turn() {
        // A request that lies unread can be neither refused nor put before others, so the sockets get their full share.
        boolean socketsFirst = refusedInLook >= BUSY_LOOK_REFUSALS && !isOwedTurn();
        refusedInLook = 0;
        boolean networkFull = !socketsFirst && work();
        turnDue = !waiting.isEmpty();
        if (turnDue) {
            // A timer, unlike a queued task, runs after the loop has looked at its sockets.
            loop.schedule(networkFull ? WINDOW_LOOK_NANOS : 0, turn);
        }
    }

    /** Says whether it stopped because the network is full. */
    private boolean work() {
        long nowNanos = clock.monotonicNanos();
        long leftNanos = Math.clamp(
                turnEndedNanos == 0 ? 0 : (nowNanos - turnEndedNanos) / SOCKET_SHARES, TURN_NANOS, LONGEST_TURN_NANOS);
        boolean networkFull = false;
        dropClosed();
        while (leftNanos > 0 && !waiting.isEmpty()) {
            if (uplink.queuedBytes() >= WINDOW_BYTES) {
                networkFull = true;
                networkFullNanos = nowNanos;
                for (Line line : List.copyOf(waiting)) {
                    line.shed(nowNanos);
                }
                break;
            }
            Line line = leastUsed();
            Job job = line.takeNext(nowNanos);
            if (job != null) {
                job.runStep();
            }
            long startedNanos = nowNanos;
            nowNanos = clock.monotonicNanos();
            long costNanos = Math.max(LEAST_STEP_NANOS, nowNanos - startedNanos);
            line.use(costNanos);
            if (job != null) {
                line.noteCost(costNanos);
                line.ran(job, costNanos, nowNanos);
            }
            dropClosed();
            leftNanos -= costNanos;
        }
        turnEndedNanos = waiting.isEmpty() ? 0 : nowNanos;
        waitingFromNanos = nowNanos;
        publishBacklog(nowNanos);
        return networkFull;
    }

    private void dropClosed() {
        while (!closing.isEmpty()) {
            closing.remove().dropSteps();
        }
    }

    private void publishBacklog(long nowNanos) {
        long nanos = 0;
        for (Line line : waiting) {
            nanos += (long) line.workNanos();
            if (line.waitNanos(nowNanos) > BACKED_UP_WAIT_NANOS) {
                backedUpUntilNanos = nowNanos + BACKED_UP_MEMORY_NANOS;
            }
        }
        backlogNanos = nanos;
    }

    private boolean isNetworkBound(long nowNanos) {
        return nowNanos - networkFullNanos < NETWORK_BOUND_NANOS;
    }

    private Line leastUsed() {
        Line least = waiting.getFirst();
        for (int i = 1; i < waiting.size(); i++) {
            least = waiting.get(i).usedNanos < least.usedNanos ? waiting.get(i) : least;
        }
        leastUsedNanos = least.usedNanos;
        return least;
    }

    /** What gets a share of the loop. It is among the {@link #waiting} while it has steps. */
    private abstract class Line {
        int steps;
        long usedNanos;
        double recentStepNanos;

        /** An app's large and long lines have one share between them. */
        @Nullable
        Line sharesWith;

        /** Sheds, and then gives the job whose step is next, if any is left. Tell {@link #ran} afterwards. */
        abstract @Nullable Job takeNext(long nowNanos);

        abstract void ran(Job job, long costNanos, long nowNanos);

        /** Drops the jobs that have waited too long. */
        abstract void shed(long nowNanos);

        /** A job's steps are being dropped. */
        abstract void forget(Job job);

        /** About how long its waiting steps would take. */
        double workNanos() {
            return steps * recentStepNanos;
        }

        void noteCost(long costNanos) {
            recentStepNanos += (costNanos - recentStepNanos) / RECENT_STEPS;
        }

        abstract long waitNanos(long nowNanos);

        void use(long nanos) {
            usedNanos += sharesWith != null && sharesWith.steps > 0 ? 2 * nanos : nanos;
        }

        void countSteps(int more) {
            if (steps == 0 && more > 0) {
                // Time spent idle earns nothing.
                usedNanos = Math.max(usedNanos, leastUsedNanos);
                waiting.add(this);
            }
            steps += more;
            if (steps == 0) {
                waiting.remove(this);
            }
        }
    }

    /** An app's line for the jobs that have turned out to be long. */
    private final class LongLine extends Line {
        final LongJobs<Job> jobs = new LongJobs<>(clock.monotonicNanos());

        void take(Job job, long nowNanos) {
            if (jobs.offer(job, nowNanos - job.sinceNanos, job.hasPrecedence, nowNanos)) {
                job.entrance.countSteps(-job.steps);
                countSteps(job.steps);
                job.line = this;
                job.hasPrecedence = true;
            } else {
                job.entrance.restUntilNanos = nowNanos + Math.min(LONGEST_REST_NANOS, RESTING_TIMES * job.ranNanos);
                job.close();
            }
        }

        @Override
        @Nullable
        Job takeNext(long nowNanos) {
            shed(nowNanos);
            return steps == 0 ? null : jobs.next(nowNanos);
        }

        @Override
        void ran(Job job, long costNanos, long nowNanos) {
            if (job.first == null) {
                jobs.remove(job, true, nowNanos);
                job.line = job.entrance;
            }
        }

        @Override
        void shed(long nowNanos) {
            jobs.takeLate(nowNanos).forEach(Job::close);
            dropClosed();
        }

        @Override
        void forget(Job job) {
            jobs.remove(job, false, clock.monotonicNanos());
        }

        @Override
        long waitNanos(long nowNanos) {
            return Math.max(jobs.waitNanos(), (long) workNanos());
        }
    }

    /** A line that admits jobs: an app's small or large one. */
    private final class Entrance extends Line {
        private final Order order = new Order();
        private final LongLine longLine;

        private int jobs;

        /** Null unless the line is standing. */
        private @Nullable Burst burst;
        /** The mean cost of a step while the line is not standing. */
        private double usualStepNanos;

        private int usualSteps;

        private long overloadedUntilNanos = clock.monotonicNanos();
        private long restUntilNanos = overloadedUntilNanos;
        private long pacedFromNanos = overloadedUntilNanos;
        private long pressedUntilNanos = overloadedUntilNanos;
        private long ranNanos = overloadedUntilNanos;
        private long pauseEndedNanos = overloadedUntilNanos;
        private int stepsInPeriod;
        private int stepsInLastPeriod;

        /** Jobs lately admitted whose first step has yet to come. One look at the sockets can bring thousands. */
        private int coming;

        private long comingFromNanos = overloadedUntilNanos;

        Entrance(LongLine longLine) {
            this.longLine = longLine;
        }

        boolean hasRoom(int times, long nowNanos) {
            long waitNanos = isNetworkBound(nowNanos) ? NETWORK_OVERLOAD_WAIT_NANOS : OVERLOAD_WAIT_NANOS;
            long allowed = Math.max(stepsInLastPeriod, stepsInPeriod) * waitNanos / PACE_PERIOD_NANOS;
            if (nowNanos - comingFromNanos >= OVERLOAD_TIMEOUT_NANOS) {
                comingFromNanos = nowNanos;
                coming = 0;
            }
            if (jobs < MOST_JOBS
                    && (!isOverloaded(nowNanos) || steps + coming < times * Math.max(FEWEST_ALLOWED_STEPS, allowed))) {
                return true;
            }
            noteOverload(nowNanos);
            refusedInLook++;
            return false;
        }

        @Override
        void countSteps(int more) {
            super.countSteps(more);
            if (steps == 0) {
                order.clear();
                burst = null;
            }
        }

        @Override
        @Nullable
        Job takeNext(long nowNanos) {
            if (nowNanos - ranNanos > PAUSE_NANOS) {
                pauseEndedNanos = nowNanos;
            }
            ranNanos = nowNanos;
            shed(nowNanos);
            if (steps == 0) {
                return null;
            }
            if (nowNanos - pacedFromNanos >= PACE_PERIOD_NANOS) {
                stepsInLastPeriod = (int) (stepsInPeriod * PACE_PERIOD_NANOS / (nowNanos - pacedFromNanos));
                stepsInPeriod = 0;
                pacedFromNanos = nowNanos;
            }
            stepsInPeriod++;
            return order.removeFirst();
        }

        @Override
        void ran(Job job, long costNanos, long nowNanos) {
            if (job.first == null || job.closed) {
                return;
            }
            job.ranNanos += costNanos;
            job.ranSteps++;
            if (job.isKept && job.ranNanos >= TURN_NANOS) {
                job.joinLine(nowNanos);
            } else if (job.ranNanos >= LONG_JOB_NANOS
                    && (job.ranSteps >= LONG_JOB_STEPS
                            || (sharesWith != null && longLine.jobs.isOverloaded(nowNanos)))) {
                longLine.take(job, nowNanos);
            } else {
                order.addFirst(job);
            }
        }

        @Override
        void noteCost(long costNanos) {
            super.noteCost(costNanos);
            if (burst == null) {
                usualSteps = Math.min(usualSteps + 1, USUAL_STEPS);
                usualStepNanos += (costNanos - usualStepNanos) / usualSteps;
            }
        }

        private void lookForOverload(long nowNanos) {
            long waitNanos = waitNanos(nowNanos);
            if (waitNanos <= SHORT_WAIT_NANOS) {
                burst = null;
                return;
            }
            if (burst == null) {
                burst = new Burst(nowNanos, waitNanos);
            }
            if (nowNanos - pauseEndedNanos < AFTER_PAUSE_NANOS) {
                burst.notePause();
            }
            if (burst.lastedNanos(nowNanos) > PRESSED_AFTER_NANOS) {
                notePressure(nowNanos);
            }
            burst.noteSize(jobs, steps, workNanos(), nowNanos);
            if (recentStepNanos > COSTLY_TIMES * usualStepNanos && workNanos() < Burst.TIMEOUT_NANOS) {
                burst.noteCostlySteps(order.getFirst().sinceNanos, nowNanos);
            }
            if (burst.isOverload(jobs, steps, waitNanos, cold ? COLD_WAIT_NANOS : Burst.TIMEOUT_NANOS, nowNanos)) {
                noteOverload(nowNanos);
            }
        }

        @Override
        void shed(long nowNanos) {
            lookForOverload(nowNanos);
            while (steps > 0 && isUnwanted(order.getFirst(), nowNanos)) {
                order.getFirst().close();
                dropClosed();
            }
        }

        private boolean isUnwanted(Job first, long nowNanos) {
            return !first.begun
                    && ((isOverloaded(nowNanos) && nowNanos - first.sinceNanos > OVERLOAD_TIMEOUT_NANOS)
                            || (isResting(nowNanos) && !first.hasPrecedence));
        }

        /** Whether this is a large line that starts no new job, because one has just proved long and found no room. */
        boolean isResting(long nowNanos) {
            return restUntilNanos - nowNanos > 0 && longLine.steps > 0 && longLine.equals(sharesWith);
        }

        @Override
        void forget(Job job) {}

        @Override
        long waitNanos(long nowNanos) {
            return steps == 0 ? 0 : nowNanos - order.getFirst().sinceNanos;
        }

        private void noteOverload(long nowNanos) {
            overloadedUntilNanos = nowNanos + (isNetworkBound(nowNanos) ? NETWORK_CALM_NANOS : CALM_NANOS);
            notePressure(nowNanos);
        }

        private void notePressure(long nowNanos) {
            if (!isNetworkBound(nowNanos)) {
                pressedUntilNanos = nowNanos + PRESSED_FOR_NANOS;
            }
        }

        private boolean isOverloaded(long nowNanos) {
            return overloadedUntilNanos - nowNanos > 0;
        }
    }

    /** One request's place. Close it when the request ends, or its caller leaves. */
    public final class Job {
        private final Entrance entrance;
        private final ByteBudget.Charge held;
        /** Its entrance, or else the long line. */
        private Line line;

        private @Nullable Queued first;
        private @Nullable Queued last;
        private int steps;
        private boolean isRunning;

        // Since it last joined its entrance's order.
        private long sinceNanos;
        private long ranNanos;
        private int ranSteps;

        private boolean begun;
        /** Much work would be lost with it, here or on another server. */
        private boolean hasPrecedence;

        private boolean isKept;
        private boolean givesWay;
        private volatile boolean closed;

        private Job(Entrance entrance, ByteBudget.Charge held, boolean hasPrecedence) {
            this.held = held;
            this.entrance = entrance;
            this.line = entrance;
            this.hasPrecedence = hasPrecedence;
            entrance.jobs++;
            entrance.coming++;
        }

        public Loop loop() {
            return loop;
        }

        /**
         * Runs or drops a step later, never inside this call. A step that queues itself again goes before the job's others, so that
         * only one of them is half done at a time.
         */
        public void queue(Step step) {
            boolean wasIdle = first == null;
            Queued added = new Queued(step);
            if (last == null || (isRunning && step.equals(running))) {
                added.next = first;
                first = added;
                last = last == null ? added : last;
            } else {
                last.next = added;
                last = added;
            }
            if (wasIdle && !isRunning) {
                long nowNanos = clock.monotonicNanos();
                waitingFromNanos = waiting.isEmpty() ? nowNanos : waitingFromNanos;
                joinLine(nowNanos);
            }
            steps++;
            line.countSteps(1);
            entrance.coming = begun ? entrance.coming : Math.max(0, entrance.coming - 1);
            if (wasIdle && closed) {
                closing.add(this);
            }
            if (!turnDue) {
                turnDue = true;
                loop.execute(turn);
            }
        }

        private void joinLine(long nowNanos) {
            sinceNanos = nowNanos;
            ranNanos = 0;
            ranSteps = 0;
            entrance.order.addLast(this);
        }

        private Step takeStep() {
            Queued taken = Objects.requireNonNull(first);
            first = taken.next;
            last = first == null ? null : last;
            steps--;
            return taken.step;
        }

        /** The step counts as waiting while it runs, so that a line whose one job goes on does not seem to have emptied. */
        private void runStep() {
            Step step = takeStep();
            begun = true;
            isRunning = true;
            running = step;
            try {
                step.run();
            } catch (RuntimeException bug) {
                step.threw(bug);
                close();
            } finally {
                isRunning = false;
                running = null;
                line.countSteps(-1);
            }
        }

        private void dropSteps() {
            Queued dropped = first;
            if (dropped != null) {
                first = null;
                last = null;
                line.forget(this);
                line.countSteps(-steps);
                steps = 0;
                line = entrance;
            }
            held.close();
            for (; dropped != null; dropped = dropped.next) {
                dropped.step.drop();
            }
        }

        /** From now on it only takes turns with the others of its line, however long it runs. That is for work which cannot be refused. */
        public void neverShed() {
            begun = true;
            isKept = true;
        }

        /** Whether the steps that it queues from now on let others of their line go first, for a short while. */
        public void setGivesWay(boolean givesWay) {
            this.givesWay = givesWay;
        }

        /** Whether its line has lately had more work than the loop could do, so that it should leave out what it can. */
        public boolean isPressed() {
            long nowNanos = clock.monotonicNanos();
            return entrance.pressedUntilNanos - nowNanos > 0
                    || (!line.equals(entrance) && entrance.longLine.jobs.isOverloaded(nowNanos));
        }

        /** Charges the job's line for work that will be done outside any step. */
        public void charge(long nanos) {
            line.use(nanos);
        }

        /**
         * Counts memory until the job is closed. If this gives false, let go of it and fail the request. Any thread.
         */
        public boolean hold(long more) {
            return more < LEAST_COUNTED_BYTES || (!closed && held.add(more));
        }

        /** Stops counting memory, as it was given to {@link #hold}. */
        public void release(long bytes) {
            held.force(bytes < LEAST_COUNTED_BYTES ? 0 : -bytes);
        }

        /** As much of this as it can be asked to hold, and still have three quarters left of what it could hold if it were alone. */
        public long affordable(long bytes) {
            return Math.max(0, Math.min(bytes, held.mostBytes() / 4 - held.bytes()));
        }

        /** The most that it could hold if it were alone. */
        public long mostBytes() {
            return held.mostBytes();
        }

        public boolean isClosed() {
            return closed;
        }

        /** What its waiting steps hold stays charged until they are dropped, which is before any other step runs. */
        public void close() {
            if (!closed) {
                closed = true;
                entrance.jobs--;
                if (first == null) {
                    held.close();
                } else {
                    closing.add(this);
                }
            }
        }
    }
}
