package org.harbinger.cluster.replica;

import java.util.List;
import org.harbinger.cluster.store.Checkpoints;
import org.harbinger.cluster.wire.Append;
import org.harbinger.cluster.wire.AskEntries;
import org.harbinger.cluster.wire.Checkpoint;
import org.harbinger.cluster.wire.Entry;
import org.harbinger.cluster.wire.Position;
import org.harbinger.cluster.wire.SnapshotInfo;

/**
 * Copies entries from a member that has the most complete log, and cannot lead because it cannot store. The others cannot pass
 * their {@link Gate gates} without those entries.
 *
 * <p>A voter takes them only if its log becomes a prefix of the other's, and more complete than it was. So it is still a prefix
 * of what the leader of its last term had, and lacks nothing that was committed with its help: those are what Raft's elections
 * rest on. It takes a snapshot only if its log does not reach that, or differs from it: the snapshot then has all of the log that was
 * committed. Nothing is acknowledged or committed here. See journal/one-bad-disk.md.
 */
final class StrandedEntries {
    /** For one message. It is large because the voter starts its replica again after each. */
    private static final int MAX_BYTES = 4 << 20;

    private final Replica replica;

    /** Entries that have come, and would not yet make this log more complete. At most the tail of the holder's log. */
    private Append gathered = Append.getDefaultInstance();

    private boolean fetching;

    StrandedEntries(Replica replica) {
        this.replica = replica;
    }

    void ask(Seat holder) {
        if (needsThem()) {
            AskEntries.Builder ask = AskEntries.newBuilder()
                    .setLast(gathered.getEntriesCount() == 0 ? replica.core.last() : end(gathered))
                    .setCommitIndex(replica.core.state.commitIndex());
            replica.send(holder, replica.envelope().setAskEntries(ask));
        }
    }

    void onAsk(Seat asker, AskEntries ask) {
        Checkpoint log = replica.store.contents();
        long after = holds(log, ask.getLast()) ? ask.getLast().getIndex() : Math.max(ask.getCommitIndex(), base(log));
        if (!holds(log, ask.getLast()) && ask.getCommitIndex() < base(log)) {
            replica.send(asker, replica.envelope().setStrandedSnapshot(replica.store.snapshot()));
        }
        if (after > ask.getLast().getIndex() || after >= replica.store.lastIndex()) {
            return;
        }
        Append.Builder run = Append.newBuilder().setPreviousIndex(after).setPreviousTerm(termAt(log, after));
        long sizeBytes = 0;
        for (int i = (int) (after - base(log)); i < log.getEntriesCount() && sizeBytes < MAX_BYTES; i++) {
            run.addEntries(log.getEntries(i));
            sizeBytes += log.getEntries(i).getSerializedSize();
        }
        replica.send(asker, replica.envelope().setEntries(run));
    }

    void onEntries(Append received) {
        boolean continues = gathered.getEntriesCount() > 0 && end(gathered).equals(start(received));
        Append run = continues
                ? gathered.toBuilder().addAllEntries(received.getEntriesList()).build()
                : received;
        gathered = Append.getDefaultInstance();
        Checkpoint log = replica.store.contents();
        if (!needsThem() || run.getPreviousIndex() < replica.core.state.commitIndex() || !holds(log, start(run))) {
            return;
        }
        if (RaftModels.COMPLETENESS.compare(end(run), replica.core.last()) <= 0) {
            gathered = run;
        } else if (end(run).getTerm() <= replica.core.state.term()) {
            List<Entry> shared = log.getEntriesList().subList(0, (int) (run.getPreviousIndex() - base(log)));
            restartFrom(log.toBuilder().clearEntries().addAllEntries(shared).addAllEntries(run.getEntriesList()));
        }
    }

    void onSnapshot(Seat holder, SnapshotInfo offered) {
        if (fetching || !needs(offered)) {
            return;
        }
        fetching = true;
        SnapshotInfo copy = offered.toBuilder()
                .setFile(replica.server.files().newName(replica.id()))
                .build();
        replica.server
                .copier()
                .fetch(holder.server(), offered.getFile(), copy)
                .thenAcceptAsync(
                        outcome -> {
                            fetching = false;
                            if (outcome == SnapshotCopier.Outcome.COPIED) {
                                install(copy);
                            }
                        },
                        replica.loop());
    }

    private void install(SnapshotInfo copy) {
        if (replica.isClosed() || !needs(copy)) {
            replica.server.files().delete(copy.getFile());
            return;
        }
        Checkpoint.Builder contents = replica.store.contents().toBuilder().clearEntries();
        contents.getStateBuilder().setSnapshot(copy);
        restartFrom(contents);
    }

    private void restartFrom(Checkpoint.Builder contents) {
        replica.lane.restart(replica, contents.build(), replica.gate.bar());
    }

    private boolean needs(SnapshotInfo snapshot) {
        Position position = RaftModels.position(snapshot.getTerm(), snapshot.getIndex());
        return needsThem()
                && position.getTerm() <= replica.core.state.term()
                && position.getIndex() > replica.core.state.commitIndex()
                && !holds(replica.store.contents(), position);
    }

    private static Position start(Append run) {
        return RaftModels.position(run.getPreviousTerm(), run.getPreviousIndex());
    }

    private static Position end(Append run) {
        return RaftModels.position(
                run.getEntriesList().getLast().getTerm(), run.getPreviousIndex() + run.getEntriesCount());
    }

    /** A learner's log must never set a bar, and a group that can elect a leader without this gets the time to. */
    private boolean needsThem() {
        return !replica.gate.isOpen()
                && replica.gate.hasLongLackedLeader()
                && replica.isVoter()
                && !replica.cannotStore();
    }

    private static boolean holds(Checkpoint log, Position position) {
        return position.getIndex() >= base(log)
                && position.getIndex() <= Checkpoints.last(log).getIndex()
                && termAt(log, position.getIndex()) == position.getTerm();
    }

    private static int termAt(Checkpoint log, long index) {
        return index == base(log)
                ? log.getState().getSnapshot().getTerm()
                : log.getEntries((int) (index - base(log) - 1)).getTerm();
    }

    private static long base(Checkpoint log) {
        return log.getState().getSnapshot().getIndex();
    }
}
