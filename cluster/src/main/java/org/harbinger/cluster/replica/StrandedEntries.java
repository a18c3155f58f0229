package org.harbinger.cluster.replica;

import java.util.List;
import org.harbinger.cluster.store.Checkpoints;
import org.harbinger.cluster.wire.Append;
import org.harbinger.cluster.wire.AskEntries;
import org.harbinger.cluster.wire.Checkpoint;
import org.harbinger.cluster.wire.Entry;
import org.harbinger.cluster.wire.Position;

/**
 * Copies entries from a member that has the most complete log, and cannot lead because it cannot store. The others cannot pass
 * their {@link Gate gates} without those entries.
 *
 * <p>A voter takes them only if its log becomes a prefix of the other's, and more complete than it was. So it is still a prefix
 * of what the leader of its last term had, and lacks nothing that was committed with its help: those are what Raft's elections
 * rest on. Nothing is acknowledged or committed here. See journal/one-bad-disk.md.
 */
final class StrandedEntries {
    /** For one message. It is large because the voter starts its replica again after each. */
    private static final int MAX_BYTES = 4 << 20;

    private StrandedEntries() {}

    static void ask(Replica replica, Seat holder) {
        if (needsThem(replica)) {
            AskEntries.Builder ask = AskEntries.newBuilder()
                    .setLast(replica.core.last())
                    .setCommitIndex(replica.core.state.commitIndex());
            replica.send(holder, replica.envelope().setAskEntries(ask));
        }
    }

    static void onAsk(Replica replica, Seat asker, AskEntries ask) {
        Checkpoint log = replica.store.contents();
        long after = holds(log, ask.getLast()) ? ask.getLast().getIndex() : Math.max(ask.getCommitIndex(), base(log));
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

    static void onEntries(Replica replica, Append run) {
        Checkpoint log = replica.store.contents();
        if (!needsThem(replica) || !holds(log, RaftModels.position(run.getPreviousTerm(), run.getPreviousIndex()))) {
            return;
        }
        List<Entry> shared = log.getEntriesList().subList(0, (int) (run.getPreviousIndex() - base(log)));
        Checkpoint longer = log.toBuilder()
                .clearEntries()
                .addAllEntries(shared)
                .addAllEntries(run.getEntriesList())
                .build();
        Position last = Checkpoints.last(longer);
        if (RaftModels.COMPLETENESS.compare(last, replica.core.last()) > 0
                && last.getTerm() <= replica.core.state.term()) {
            replica.lane.restart(replica, longer, replica.gate.bar());
        }
    }

    /** A learner's log must never set a bar, and a group that can elect a leader without this gets the time to. */
    private static boolean needsThem(Replica replica) {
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
