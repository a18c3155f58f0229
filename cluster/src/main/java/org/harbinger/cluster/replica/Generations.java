package org.harbinger.cluster.replica;

import java.util.Comparator;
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
 */
final class Generations {
    /** The order in which a recovery prefers logs. */
    static final Comparator<Standing> WORTH = Comparator.comparingLong(Standing::getLogGeneration)
            .thenComparing(Standing::getLast, RaftModels.COMPLETENESS);

    private static final int ASK_TICKS = 5;
    private static final int ORPHANED_TICKS = 15;

    private final Replica replica;
    private long heardTick;

    Generations(Replica replica) {
        this.replica = replica;
        this.heardTick = replica.lane.tick();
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

    /** Takes any message of a later generation. This can delete or restart the replica, so it is no step. */
    void meetLater(Envelope in) {
        heardTick = replica.lane.tick();
        boolean isNews = in.getGeneration() > replica.store.latestKnownGeneration();
        if (in.getStanding().getHasSecondCopy()) {
            replica.lane.delete(replica, "a later one takes its place");
        } else if (isNews) {
            Checkpoint.Builder kept = best(replica.store.contents()).toBuilder();
            kept.getStateBuilder().setSupersededBy(in.getGeneration());
            replica.lane.restart(replica, kept.build(), null);
        }
    }

    /** Whether nothing has lately been heard of the generation that superseded this replica. */
    boolean isOrphaned() {
        return replica.lane.tick() - heardTick > ORPHANED_TICKS;
    }

    /** Call on a superseded replica. */
    void tick() {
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
            replica.send(new Seat(server, 0), replica.envelope().setSurvey(0));
        }
    }
}
