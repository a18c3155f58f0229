package org.harbinger.cluster.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.ClusterException.Reason;
import org.harbinger.cluster.store.Checkpoints;
import org.harbinger.cluster.wire.Charter;
import org.harbinger.cluster.wire.Checkpoint;
import org.harbinger.cluster.wire.Envelope;
import org.harbinger.cluster.wire.LogRecord;
import org.harbinger.cluster.wire.Standing;
import org.harbinger.runtime.Beat;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas that share one loop, and with it one timer, one outbox and one wait for the disk. */
final class ReplicaLane {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaLane.class);
    static final long TICK_NANOS = Duration.ofMillis(200).toNanos();
    private static final int MAX_WAITERS = 16_384;

    /**
     * All leaders propose on the beat, and most of their entries have reached this server's log by this much later. Waiting for them
     * takes two fifths off the cost of syncing: see journal/shared-beat.md.
     */
    private static final long GATHER_NANOS = Duration.ofMillis(3).toNanos();

    private record Waiter(long ticket, long order, Runnable task) {}

    final Loop loop;
    final RandomGenerator random;

    private final LocalServer server;
    private final Outbox outbox;
    private final Beat beat;
    private final Map<Long, Replica> directory;
    private final Map<Long, Replica> replicas = new LinkedHashMap<>();
    private final Queue<Waiter> waiters =
            new PriorityQueue<>(Comparator.comparingLong(Waiter::ticket).thenComparingLong(Waiter::order));
    private long tick;
    private volatile long lastTickNanos;
    private long durableTicket;
    private long lastWaiter;
    private boolean awaitingDisk;
    private boolean logFlushDue;
    private int snapshots;
    private boolean leaving;
    private boolean closed;

    /** {@code directory} is where every thread finds this server's replicas. */
    ReplicaLane(LocalServer server, Loop loop, Map<Long, Replica> directory) {
        this.server = server;
        this.loop = loop;
        this.directory = directory;
        this.lastTickNanos = server.nowNanos();
        this.random = server.host().newRandom();
        this.outbox = new Outbox(loop, server.rpc(), Services.BATCH);
        this.beat = new Beat(server.host().clock());
        // Servers that start together would otherwise time out together, and split every vote.
        loop.schedule(random.nextLong(TICK_NANOS), this::onTick);
    }

    private void onTick() {
        if (!closed) {
            tick++;
            lastTickNanos = server.nowNanos();
            replicas.values().forEach(replica -> replica.step(replica::tick));
            loop.schedule(TICK_NANOS, this::onTick);
        }
    }

    /** How many ticks have run. This falls behind the clock while the loop is stalled. */
    long tick() {
        return tick;
    }

    /** Thread-safe. */
    long lastTickNanos() {
        return lastTickNanos;
    }

    @Nullable
    Replica replica(long group) {
        return replicas.get(group);
    }

    /** Starts a replica from the disk. */
    void load(Checkpoint checkpoint) {
        start(checkpoint, checkpoint.getState().getIncomplete(), null);
    }

    /**
     * Makes a founder's empty replica, unless the group has one here. The gate makes that safe at any time. Completes once it
     * is durable, since a founder that forgot it in a crash would count as one that has lost its data.
     */
    CompletableFuture<Void> found(Charter charter) {
        if (!replicas.containsKey(charter.getGroup())) {
            start(Checkpoints.empty(charter, 0, false), true, null);
        }
        Replica replica = replicas.get(charter.getGroup());
        if (replica == null) {
            throw new ClusterException(Reason.UNAVAILABLE, "server " + server.name() + " is stopping");
        }
        CompletableFuture<Void> durable = new CompletableFuture<>();
        replica.store.whenDurable(() -> durable.complete(null));
        return durable;
    }

    /** Restarts a replica from other contents. Without a {@code bar}, its gate must find one. */
    void restart(Replica replica, Checkpoint contents, Survey.@Nullable Bar bar) {
        List<String> unused = new ArrayList<>(Checkpoints.files(replica.store.contents()));
        unused.removeAll(Checkpoints.files(contents));
        remove(replica);
        start(contents, true, bar);
        whenDurable(server.log().lastTicket(), () -> unused.forEach(server.files()::delete));
    }

    /** Starts each replica again behind its gate, since another process may have used its seat. */
    void restartAll() {
        List.copyOf(replicas.values()).forEach(replica -> restart(replica, replica.store.contents(), null));
    }

    /** Deletes every replica, and completes once that is durable. */
    CompletableFuture<Void> deleteAll(String why) {
        List.copyOf(replicas.values()).forEach(replica -> delete(replica, why));
        CompletableFuture<Void> durable = new CompletableFuture<>();
        whenDurable(server.log().lastTicket(), () -> durable.complete(null));
        return durable;
    }

    void delete(Replica replica, String why) {
        LOG.info("Deleting the replica of group {} on {}: {}", replica.id(), server.name(), why);
        remove(replica);
        replica.store.drop();
    }

    /** From now on each replica passes the lead on whenever it has it, and asks not to be given it. */
    void leave() {
        leaving = true;
        replicas.values().stream()
                .filter(replica -> replica.core.isLeader())
                .forEach(replica -> replica.step(() -> replica.elections.handOverToAny(_ -> true)));
    }

    boolean isLeaving() {
        return leaving;
    }

    void close() {
        closed = true;

        List.copyOf(replicas.values()).forEach(this::remove);
    }

    private void start(Checkpoint checkpoint, boolean write, Survey.@Nullable Bar bar) {
        start(checkpoint, write, bar, null);
    }

    private void start(Checkpoint checkpoint, boolean write, Survey.@Nullable Bar bar, @Nullable Replica sameLog) {
        if (closed) {
            return;
        }
        Replica replica = new Replica(server, this, checkpoint, sameLog);
        if (write) {
            replica.store.checkpoint();
        }
        replicas.put(replica.id(), replica);
        replica.start(bar);
        directory.put(replica.id(), replica);
    }

    private void remove(Replica replica) {
        replicas.remove(replica.id());
        directory.remove(replica.id());
        replica.close();
    }

    /** Gives an envelope to its replica, after settling whether that is the one which the sender means. */
    void receive(String fromServer, Envelope in) {
        Seat from = new Seat(fromServer, in.getFromId());
        Replica replica = replicas.get(in.getGroup());
        if (replica != null && in.getGeneration() > replica.generation()) {
            replica.generations.meetLater(in);
            replica = replicas.get(in.getGroup());
        } else if (replica != null && in.getGeneration() == replica.generation() && replica.store.isOnlyStopped()) {
            replica.generations.meetOwn(in);
            replica = replicas.get(in.getGroup());
        }
        if (in.hasInstall()) {
            replica = install(replica, in);
        }
        boolean forAnySeat = in.hasSurvey() || in.hasStanding();
        if (replica == null || replica.store.isSuperseded() || (!forAnySeat && in.getToId() != replica.seat.id())) {
            answerForNobody(fromServer, in, replica);
            return;
        }
        Replica addressee = replica;
        if (in.getGeneration() == addressee.generation()) {
            addressee.step(() -> addressee.receive(from, in));
        } else if (!in.hasStanding()) {
            addressee.gate.inform(from);
        }
    }

    /** Fills the seat that a leader offers: with the log from an earlier seat if there is one, to save copying it. */
    private @Nullable Replica install(@Nullable Replica existing, Envelope in) {
        if (existing == null) {
            start(Checkpoints.empty(in.getInstall(), in.getToId(), true), true, null);
        } else if (existing.store.isSuperseded()) {
            if (in.getGeneration() == existing.store.latestKnownGeneration()) {
                Checkpoint.Builder contents = Checkpoints.empty(in.getInstall(), in.getToId(), true).toBuilder();
                restart(
                        existing,
                        contents.setPredecessor(existing.store.contents()).build(),
                        null);
            }
        } else if (in.getGeneration() == existing.generation() && isLaterSeat(in.getToId(), existing)) {
            Checkpoint.Builder contents = existing.store.contents().toBuilder();
            contents.getStateBuilder().setMemberId(in.getToId()).setIncomplete(true);
            remove(existing);
            start(contents.build(), true, null, in.getToId() > existing.core.state.lastApplied() ? existing : null);
        }
        return replicas.get(in.getGroup());
    }

    /** A complete log reaches its own seat, unless a recovery by an earlier release cut it short. Such an id orders nothing. */
    private static boolean isLaterSeat(long id, Replica existing) {
        long held = existing.seat.id();
        return id > held || (id != held && !existing.store.isIncomplete() && held > existing.core.lastIndex());
    }

    /** A superseded replica passes on its news, or an old copy of the one that took over could go on as if none had. */
    private void answerForNobody(String fromServer, Envelope in, @Nullable Replica other) {
        Envelope.Builder answer =
                Messages.replyTo(in).setCannotStore(server.log().isStalled());
        if (other != null && other.store.isSuperseded() && !other.store.isOnlyStopped()) {
            answer.setGeneration(Math.max(in.getGeneration(), other.store.latestKnownGeneration()));
        }
        if (in.hasSurvey()) {
            send(
                    fromServer,
                    answer.setStanding(Standing.newBuilder().setNonce(in.getSurvey()))
                            .build());
        } else if (in.hasAppend() || in.hasOffer()) {
            send(fromServer, answer.setMissing(true).build());
        } else if (in.hasStepDown()) {
            send(fromServer, answer.setSteppedDown(in.getStepDown()).build());
        }
    }

    void suspect(String unreachable) {
        replicas.values().forEach(replica -> replica.step(() -> replica.elections.suspect(unreachable)));
    }

    void send(String toServer, Envelope envelope) {
        outbox.add(toServer, envelope);
    }

    /** See {@link Outbox#addUnhurried}. */
    void sendUnhurried(String toServer, Envelope envelope) {
        outbox.addUnhurried(toServer, envelope);
    }

    /** Adds a record to the log and gives its ticket. The records of one turn of the loop share an fsync, and so do those of a beat. */
    long append(LogRecord record) {
        if (!logFlushDue) {
            logFlushDue = true;
            long waitNanos = GATHER_NANOS - beat.sinceLastNanos();
            if (waitNanos > 0) {
                loop.schedule(waitNanos, this::flushLog);
            } else {
                loop.execute(this::flushLog);
            }
        }
        return server.log().append(record);
    }

    private void flushLog() {
        logFlushDue = false;
        server.log().flush();
    }

    boolean isSnapshotting() {
        return snapshots > 0;
    }

    void countSnapshot(int change) {
        snapshots += change;
    }

    boolean hasTooManyWaiters() {
        return waiters.size() >= MAX_WAITERS;
    }

    boolean isDurable(long ticket) {
        return ticket <= durableTicket;
    }

    /** Runs {@code task} now or later, but after every task with a ticket that is no higher. */
    void whenDurable(long ticket, Runnable task) {
        if (isDurable(ticket)) {
            task.run();
        } else {
            waiters.add(new Waiter(ticket, ++lastWaiter, task));
            awaitDisk();
        }
    }

    private void awaitDisk() {
        if (!awaitingDisk && !waiters.isEmpty()) {
            awaitingDisk = true;
            server.log().whenPast(durableTicket, () -> loop.execute(this::releaseWaiters));
        }
    }

    private void releaseWaiters() {
        long reached = server.log().durableTicket();
        while (!waiters.isEmpty() && waiters.element().ticket <= reached) {
            waiters.remove().task.run();
        }
        durableTicket = reached;
        awaitingDisk = false;
        awaitDisk();
    }
}
