package org.harbinger.cluster.replica;

import io.microraft.impl.state.RaftState;
import io.microraft.model.message.RaftMessage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.store.SnapshotFiles;
import org.harbinger.cluster.wire.Accepted;
import org.harbinger.cluster.wire.Alive;
import org.harbinger.cluster.wire.Checkpoint;
import org.harbinger.cluster.wire.Entry;
import org.harbinger.cluster.wire.Envelope;
import org.harbinger.cluster.wire.Rejected;
import org.harbinger.cluster.wire.SnapshotInfo;

/** The follower's side of replication: takes entries and snapshots, and replies once they are durable. On a slow disk it also says at once what it has queued. */
final class Following {
    /** A leader that has been silent for this many ticks is not worth waiting for. */
    private static final int SILENT_TICKS = 3;

    /** MicroRaft visits each index that a snapshot skips, so past this the replica starts again from the snapshot. */
    private static final long MOST_SKIPPED_ENTRIES = 1 << 20;

    /** From a slower disk, what is queued is worth a frame of its own. See journal/slow-servers.md. */
    private static final long QUICK_SYNC_NANOS = 2_000_000;

    private final Replica replica;
    private long heardTick = -SILENT_TICKS;
    private boolean fetching;
    private volatile boolean needsSnapshot;
    private String damagedFile = "";

    /** The last answer to an append, which may still be waiting for the disk. */
    private int acceptedTerm;

    private long acceptedIndex;

    Following(Replica replica) {
        this.replica = replica;
    }

    boolean hearsLeader() {
        return replica.core.state.leader() != null && replica.lane.tick() - heardTick < SILENT_TICKS;
    }

    boolean isFetching() {
        return fetching;
    }

    void onAppend(Seat leader, Envelope in) {
        boolean hasRoom = !replica.server.log().isBackedUp() && replica.compaction.hasRoom(false);
        List<Entry> entries = hasRoom ? in.getAppend().getEntriesList() : List.of();
        handle(Messages.append(leader, in, entries));
    }

    void onPulse(Seat leader, Envelope in) {
        if (in.getTerm() == replica.core.state.term() && leader.equals(replica.core.state.leader())) {
            heardTick = replica.lane.tick();
            replica.core.node.leaderHeartbeatReceived();
            sayAlive(leader);
        }
    }

    void onCommitted(Seat leader, Envelope in) {
        if (in.getTerm() == replica.core.state.term() && leader.equals(replica.core.state.leader())) {
            replica.core.learnCommitted(in.getCommitted());
        }
    }

    void onOffer(Seat leader, Envelope in) {
        handle(Messages.offer(leader, in, null));
        RaftState state = replica.core.state;
        SnapshotInfo offer = in.getOffer();
        if (in.getTerm() != state.term()) {
            return;
        }
        if (offer.getIndex() < state.commitIndex()) {
            accept(leader, state.commitIndex(), 0);
        } else if (offer.getIndex() > state.commitIndex()) {
            needsSnapshot = true;
            if (!fetching && !offer.getFile().equals(damagedFile)) {
                fetch(leader, in);
            }
            sayAlive(leader);
        }
    }

    /** Whether the last that it heard from a leader is an offer that it has yet to take. Thread-safe. */
    boolean needsSnapshot() {
        return needsSnapshot;
    }

    void accept(Seat leader, long lastIndex, long flow) {
        needsSnapshot = false;
        acceptedTerm = replica.core.state.term();
        acceptedIndex = lastIndex;
        Accepted.Builder accepted =
                Accepted.newBuilder().setLastIndex(lastIndex).setFlow(flow).setGated(!replica.gate.isOpen());
        Envelope.Builder answer = replica.envelope().setAccepted(accepted);
        if (flow == 0 && replica.store.isDurable() && replica.gate.isOpen()) {
            // The leader holds nothing back for this answer.
            replica.store.whenDurable(() -> replica.sendUnhurried(leader, answer));
        } else {
            reply(leader, answer);
            if (flow != 0 && !replica.store.isDurable() && replica.server.log().syncNanos() > QUICK_SYNC_NANOS) {
                sayAlive(leader);
            }
        }
    }

    /** MicroRaft's leader would walk back one entry at a time, so this says where the logs can match. */
    void reject(Seat leader, long nextIndex) {
        long lastIndex = replica.core.lastIndex();
        long retryAfter = lastIndex < nextIndex - 1 ? lastIndex : replica.core.state.commitIndex();
        Rejected.Builder rejected =
                Rejected.newBuilder().setNextIndex(nextIndex).setRetryAfterIndex(retryAfter);
        reply(leader, replica.envelope().setRejected(rejected));
    }

    private void reply(Seat leader, Envelope.Builder body) {
        replica.sendWhenDurable(leader, body);
    }

    private void handle(RaftMessage fromLeader) {
        replica.core.node.handle(fromLeader);
        if (fromLeader.getTerm() == replica.core.state.term()) {
            heardTick = replica.lane.tick();
            replica.grants.follow((Seat) fromLeader.getSender());
        }
    }

    private void sayAlive(Seat leader) {
        Alive.Builder alive = Alive.newBuilder().setFetchingSnapshot(fetching).setDamagedFile(damagedFile);
        if (acceptedTerm == replica.core.state.term()
                && !replica.store.isDurable()
                && replica.server.log().hasRoomInBlock()) {
            alive.setQueuedIndex(acceptedIndex);
        }
        replica.send(leader, replica.envelope().setAlive(alive));
    }

    private void fetch(Seat leader, Envelope in) {
        String source = in.getOffer().getFile();
        SnapshotFiles files = replica.server.files();
        SnapshotInfo copy =
                in.getOffer().toBuilder().setFile(files.newName(replica.id())).build();
        fetching = true;
        replica.server
                .copier()
                .fetch(leader.server(), source, copy)
                .thenCompose(outcome -> outcome == SnapshotCopier.Outcome.COPIED
                        ? replica.driver.prepareRestore(copy).thenApply(_ -> outcome)
                        : CompletableFuture.completedFuture(outcome))
                .thenAccept(outcome -> replica.loop().execute(() -> {
                    fetching = false;
                    damagedFile = outcome == SnapshotCopier.Outcome.DAMAGED ? source : "";
                    if (outcome == SnapshotCopier.Outcome.COPIED) {
                        install(leader, in, copy);
                        replica.driver.forgetPreparedRestore();
                    }
                }));
    }

    private void install(Seat leader, Envelope offer, SnapshotInfo copy) {
        if (!replica.isClosed() && copy.getIndex() - replica.core.lastIndex() > MOST_SKIPPED_ENTRIES) {
            Checkpoint.Builder contents = replica.store.contents().toBuilder().clearEntries();
            contents.getStateBuilder().setSnapshot(copy);
            replica.lane.restart(replica, contents.build(), replica.gate.bar());
            return;
        }
        replica.step(() -> replica.core.node.handle(Messages.offer(leader, offer, copy)));
        if (!replica.store.snapshot().equals(copy)) {
            replica.server.files().delete(copy.getFile());
        }
    }
}
