package org.harbinger.cluster.replica;

import java.util.Comparator;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.ClusterException.Reason;
import org.harbinger.cluster.store.Checkpoints;
import org.harbinger.cluster.wire.Charter;
import org.harbinger.cluster.wire.Checkpoint;
import org.harbinger.cluster.wire.Envelope;
import org.harbinger.cluster.wire.Standing;

/**
 * What becomes of a replica when a {@link Takeover} on another server begins a later generation. That one has a single
 * copy at first, so this one is kept for a second recovery. It is <b>superseded</b>: it takes part in nothing, and only
 * asks whether the later generation has a second voter yet. If it is given a seat there meanwhile, its log stays beside the
 * new one as its <b>predecessor</b>, until the new one reaches the takeover.
 *
 * <p>A recovery may <b>stop</b> a replica before any takeover, which supersedes it in the same way. The recovery can then fail. If the
 * old generation later proves that it has a leader, that had a quorum without any stopped replica, and this one joins it again.
 */
final class Generations {
    /** The order in which a recovery prefers logs. */
    static final Comparator<Standing> WORTH = Comparator.comparingLong(Standing::getLogGeneration)
            .thenComparing(Standing::getLast, RaftModels.COMPLETENESS);

    private static final int ASK_TICKS = 5;
    private static final int ORPHANED_TICKS = 15;

    /** Twice as long as a recovery waits for replicas to stop. So a leader that is confirmed later needed none that it stopped. */
    private static final int STOPPED_TICKS = 50;

    private final Replica replica;
    private final long startTick;

    /** Of the question whether the old generation has a leader; 0 until that may be asked. */
    private long nonce;

    private long heardTick;

    Generations(Replica replica) {
        this.replica = replica;
        this.startTick = replica.lane.tick();
        this.heardTick = startTick;
    }

    /** What a recovery would go on from: the replica's own log, or its predecessor's. */
    static Checkpoint best(Checkpoint contents) {
        return contents.hasPredecessor()
                        && WORTH.compare(
                                        describe(contents.getPredecessor()).build(),
                                        describe(contents).build())
                                > 0
                ? contents.getPredecessor()
                : contents.toBuilder().clearPredecessor().build();
    }

    /** A log that stops short of the takeover is only a part of the earlier generation's. */
    static Standing.Builder describe(Checkpoint contents) {
        Charter charter = contents.getState().getCharter();
        Standing.Builder standing = Standing.newBuilder().setHasReplica(true).setLast(Checkpoints.last(contents));
        if (Checkpoints.isEmpty(contents)) {
            return standing;
        }
        return standing.setLogGeneration(
                standing.getLast().getIndex() >= charter.getStartIndex()
                        ? charter.getGeneration()
                        : charter.getEarlierGeneration());
    }

    /** This restarts the replica, so it is no step. */
    void stop() {
        if (replica.hearsLeader()) {
            throw new ClusterException(Reason.FAILED, "group " + replica.id() + " has a leader, and needs no recovery");
        }
        if (!replica.store.isSuperseded() || replica.store.isOnlyStopped()) {
            Checkpoint.Builder stopped = replica.store.contents().toBuilder();
            stopped.getStateBuilder().setSupersededBy(replica.generation() + 1).setOnlyStopped(true);
            replica.lane.restart(replica, stopped.build(), null);
        }
    }

    /** Takes a message of this replica's own generation, while it is superseded. This can restart the replica, so it is no step. */
    void meetOwn(Envelope in) {
        if (nonce != 0
                && in.getStanding().getNonce() == nonce
                && in.getStanding().getVouches()) {
            Checkpoint.Builder resumed = replica.store.contents().toBuilder();
            resumed.getStateBuilder().clearSupersededBy().clearOnlyStopped();
            replica.lane.restart(replica, resumed.build(), null);
        }
    }

    /** Takes any message of a later generation. This can delete or restart the replica, so it is no step. */
    void meetLater(Envelope in) {
        boolean isHearsay = in.hasStanding() && !in.getStanding().getHasReplica();
        if (!isHearsay) {
            heardTick = replica.lane.tick();
        }
        boolean isNews = in.getGeneration() > replica.store.latestKnownGeneration() || replica.store.isOnlyStopped();
        if (in.getStanding().getHasSecondCopy()) {
            replica.lane.delete(replica, "a later one takes its place");
        } else if (isNews) {
            Checkpoint.Builder kept = best(replica.store.contents()).toBuilder();
            kept.getStateBuilder().setSupersededBy(in.getGeneration()).clearOnlyStopped();
            replica.lane.restart(replica, kept.build(), null);
        }
    }

    /** Whether nothing has lately been heard of the generation that superseded this replica. */
    boolean isOrphaned() {
        return replica.lane.tick() - heardTick > ORPHANED_TICKS;
    }

    /** Call on a superseded replica. */
    void tick() {
        if (nonce == 0 && replica.store.isOnlyStopped() && replica.lane.tick() - startTick > STOPPED_TICKS) {
            nonce = replica.lane.random.nextLong() | 1;
        }
        if (replica.lane.tick() % ASK_TICKS == 0) {
            replica.status().voters().forEach(this::ask);
            replica.server
                    .witnesses()
                    .of(replica.id())
                    .thenAcceptAsync(servers -> servers.forEach(this::ask), replica.loop());
        }
    }

    private void ask(String server) {
        if (!replica.isClosed() && !server.equals(replica.seat.server())) {
            replica.send(new Seat(server, 0), replica.envelope().setSurvey(nonce));
        }
    }
}
